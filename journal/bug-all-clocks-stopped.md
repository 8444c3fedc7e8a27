# U4: the gap in K18, a suspension that stops every clock (open)

**Found by** a model, during the [fix of K18](clocks.md#leases).

**Symptom.** Site a is paused with all three clocks, and site b takes over and seals. After a resumes, 24 of 24 reads there return the earlier version.

**Cause.** The lease has not expired by any clock of its holder.

**No fix keeps local reads.** The resumed site has the memory, clocks and messages that it had at the pause, when the same answer was right. Only a round trip across the link
for each read can tell. `disable_leader_lease` and `disable_peer_lease` do that, and `TestReadsWithoutLeasesNeedNoClock` covers them. They are not the default,
because every create and every read of an open envelope would wait for the link.

**Test.** `TestLeasesDoNotSurviveASuspensionOfAllClocks`, expected to fail.
