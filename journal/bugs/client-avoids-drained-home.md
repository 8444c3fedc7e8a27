# AT6: the client never returned to the only site that could answer

**Found by** an independent tester of the API and the clients, a model.

**How it showed.** Site a was drained and the link was cut. After one lost response of a, all 54 further attempts of a create went to b and got `key_in_doubt`.

**Cause.** The client used an unready node only if no node was ready.

**Fix.** After `key_in_doubt` or `home_unreachable`, it also tries the other site if that answers its probes and is not fenced.

**Test.** `TestCallTriesAnUnreadySiteIfOnlyThatCanAnswer` fails without the fix. The tester's script now passes.

**Cost.** None for a dead or paused site, which answers no probe.
