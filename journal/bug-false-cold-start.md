# U4: `single_site` after a false cold start (open)

**Found by** the random fault check.

**Symptom.** A node restarts while a second voter stalls. If the shard's confirmation takes over 1 s, the other site answers `single_site`, although both sites run.
The receipt is true, and the step is copied afterwards.

**Cause.** A stalled voter looks like a stopped one, so the shard must check itself, and takes no entries meanwhile.

**Not fixed.** During that check the other site can only answer `single_site` or wait. [Waiting longer](needless-fork.md#a-cold-start-for-a-slow-voter) moves the threshold,
and delays signing whenever the site really is old.

**Test.** `TestRestartBesideAStalledNodeGivesNoSingleSiteAnswer`, expected to fail.
