# PC8: in a link cut, `site fence` fenced the only site that served

**Found by** an independent tester of custody, a model. It is the rest of [JP4](fence-beside-site-without-quorums.md), and release 0.3 has it too.

**Symptom.** The link was cut, and site b's nodes reached the witness but not each other. `site fence a` exited with 0, and both sites answered 503 until `site resume a`.

**Cause.** The command counted the nodes that the witness hears, and a node sends heartbeats without a quorum.

**Fix.** A heartbeat says whether its node finds two or more nodes of its site down. Such a node does not count.

**Test.** `TestFenceInALinkCutIsRefusedWhileTheNodesOfTheOtherSiteAreSeparated` fails without the fix.

**Cost.** None. A node or a witness of release 0.3 lacks the flag, so the check is complete only after the upgrade.
