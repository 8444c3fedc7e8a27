# HS2: an MTU black hole on the link stops all creates and uploads

**Found by** an independent tester of the core, a model.

**How it showed.** The link dropped packets over 1,500 bytes. From 15 to 25 s into the fault, 17 of 17 creates and 19 of 19 uploads timed out. In a full cut none does.

**Cause.** Heartbeats between the sites are empty, so they passed, and no verdict came. The stalled data connections were no input of the verdict.

**Fix.** There are two stages, and a healthy link carries neither.

1. A connection to a node that is up times out, or a neighbor votes. The node then runs a precheck: it sends and requests 9,000 bytes on a data connection.
   The precheck fails only if for 5 s no frame of that size passes in one direction, on any of the node's connections to the other site.
2. It then checks each node of that site with a padded heartbeat and reply, a few at a time. A check fails after 3 s without a byte, or 15 s without the reply.
   A node that fails stays unreachable until it answers a padded heartbeat. The votes and the verdict follow as in a cut.

An earlier release ignores the payload and sends an empty reply, so the change needs no cluster version.

**Tests.** `TestStalledDataConnectionRevealsMTUBlackHole` fails without the fix. `TestStalledDataConnectionGivesNoVerdictWhileLargeFramesArrive` and `TestSlowMTUChecksLeaveNodesUp` cover slow links, and
`TestOneFailedPrecheckGivesVerdictUntilLargePacketsPass` covers idle nodes. In the tester's script the verdict now came after 14 to 17 s, and from 20 s on no create or upload failed.
That also held for a loss in one direction, and for a limit of 8,000 bytes, which lets handshakes pass. With that limit the verdicts took 20 to 30 s, at a load average of 400.

**What failed.** The first version had no precheck. On a link of 2 Mbit/s with jumbo frames and an overflowing queue, six checks failed in 40 s, and each closed a connection of the heartbeats.
Prechecks still fail on a link that loses that many packets. In eight runs at 1.5 Mbit/s, the program gave 707 `single_site` answers with this fix and 825 without it,
because such a link [silences the heartbeats themselves](lossy-link-gives-verdict.md). In one of the eight, the first verdict followed a failed precheck, so a contribution is not ruled out.

**Cost.** A node sends and requests 9 KB after a timeout of a connection, and then waits 10 s if they passed. A black hole that begins in that time is found up to 10 s later. If a site fails while its nodes are being checked, the verdict can be 3 s later.
