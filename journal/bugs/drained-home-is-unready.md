# MS2: a drained site that served alone turned unready

**Found by** an independent tester of the fixes to members and fences, a model.

**How it showed.** Site a was drained, and took over when site b died. Site b then started during a link cut. No node passed `/readyz`, although a1 accepted 40 of 40 actions.

**Cause.** The [fix of RB5](drain-leaves-no-ready-node.md) took a peer that the witness hears for a ready one.

**Fix.** While the peer is silent, a drained site that has taken over a shard stays ready.

**Test.** `TestDrainedSiteThatHasTakenOverIsReadyWhileThePeerIsCutOff` fails without the fix, and passed ten times with it. The tester's script passes.
RB5's test of a link cut let site a take over and then required this bug. It now gives site b a grant first, and keeps its assertions.

**Cost.** One summary of its own site per node every 2 s, while a drained site is cut from its peer.
