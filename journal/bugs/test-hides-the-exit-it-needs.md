# CI20: a test paused both observers of the exit that it needs

**Found by** a run of `test/recovery` with [random delays between its steps](../repeated-test-runs.md#random-delays).

**How it showed.** In `TestRestartBesideAStalledNodeGivesNoSingleSiteAnswer`, three shards of the restarted a1 waited for the paused a2 until the timeout.

**Cause.** An exit counts as observed only within 0.6 s of the node's last message. An idle node sends only to its heartbeat partner, a partner at the other site, and the witness.
The test paused a2 and the witness, and the local proxy delays a dead node's reset, as a power loss would. So the test passed only if a1 had just been busy.
With up to 2 s of idleness, 4 of 12 restarts were unobserved. Waiting is then right: a1 may be an old copy, and a2 may have the only other one.

**Fix.** The test stalls a voter that is not a1's heartbeat partner.

**Cost.** None.

**Not used.** Letting the anchor file alone prove the disk. That would extend U3's restore without a reboot to single nodes.
