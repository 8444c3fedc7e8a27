# AV3: a paused site ran creates that their clients had repeated at the other site

**Found by** an independent tester of the Go client and the CLI, a model, on `58715a1`.

**How it showed.** Site a was paused. Eight `serafin send` commands waited there, and succeeded at site b after the takeover. The link was cut, and site a resumed with the witness in reach.
The eight commands made 16 envelopes. The Go client's page allowed that only for a site that is also cut off from the witness.

**Cause.** The resumed nodes ran the requests in their sockets, although the senders had closed the connections. A site that detaches keeps each create for which a request waits, since it must accept new keys in a cut.

**Fix.** Just before a node submits a create or bulk send with a key, it asks the kernel whether the client is still there. It answers 503 if the client has reset the stream, or has closed the connection and sent nothing for 0.5 s.

**Tests.** `TestCreateWhoseClientLeftDuringAPauseIsNotApplied`.

**Cost.** One more system call per create. A client that half-closes its connection gets 503 if its request waits for 0.5 s.

**Still open.** A create that had reached its shard before the pause is kept if it has not timed out by the `Detach`. So is one whose proxy keeps its connection open.
`TestCreateInProgressAtAPausedSiteMakesOneEnvelopeInACut` is expected to fail. The change feed reports such duplicates.

**Not tried.** A shard could abandon all unconfirmed creates at a `Detach` that follows a pause of its node. That would also refuse new keys until the cut ends, and a starved machine would trigger it.
