# AT7: the client's manual understated when a create makes two envelopes

**Found by** an independent tester of the API and the clients, a model.

**How it showed.** Site a was cut from site b and the witness, and a relay dropped its responses but not its probes. One `send` made two envelopes, which the feed reports.

**Cause.** That is the one case that the API's contract allows: a site accepts the create in isolation, and the repeat reaches the other after its takeover.
`docs/go-client.md` said that the site must also be cut off from the client, but lost responses suffice.

**Fix.** The sentence is corrected. The behavior is unchanged, so there is no test.

**Cost.** None.

**Not used.** Keeping a create at a site while its probes succeed. A gateway that passes probes and drops larger responses would then fail every create, although the repeat is safe unless the site is isolated too.
