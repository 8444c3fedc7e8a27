# RB5: a drain can leave no node of the cluster ready

**Found by** an independent tester of the runbook, a model.

**How it showed.** Site a was drained and running. Then b was drained, fenced or killed. Every node failed `/readyz`, although a1 signed 30 of 30. The second drain waited without end.

**Cause.** Readiness followed only the site's own mode. A drain ignored the peer's mode. The command's timeout for an obstacle began only after the handoff.

**Fix.**

- Each node of a draining site asks the peer every 2 s, and ignores the drain while the peer has no ready node. That includes two concurrent drains.
- If the peer is silent, the witness decides. Without its answer the last result stays.
- A drain gets 409 while the peer drains. The command fails once any obstacle has lasted 15 s.

**Not chosen.** Ready whenever the peer is gone: in a link cut, or during work on the drained site's network, that would send clients to the site without homes.
Refusing a fence while the peer drains: a full or damaged site must still be able to leave, and the drained site takes over.

**Tests.** `TestDrainIsRefusedWhileTheOtherSiteDrains`, `TestDrainedSiteIsReadyOnlyWhileTheOtherSiteIsNot`, `TestDrainedSiteIsReadyInALinkCutOnlyWhileTheWitnessHasLostTheOtherSite`
and `TestSiteDrainFailsOnAnObstacleBeforeTheHandoff` fail without the fix. The tester's script finds a ready node in all three cases. It still exits 1, because it counts the refusal of the second drain as a violation.

**Cost.** One summary of the peer per node every 2 s during a drain. A drain request takes one more round trip between the sites.

**Left.** If the peer and the witness fail together, the drained site stays unready until `site resume`: it cannot tell that from its own isolation, and could not take over.
