# JR5: a disk of a lost history left its group under-replicated for good

**Found by** an independent tester of holds, a model, whose script ended early in 5 of 7 runs. Another model found the cause.

**Symptom.** A site cold-starts while its clocks are an hour ahead, is restored from earlier snapshots, and runs with correct clocks. Then a disk of the lost history returns. One group, here the site map's, stays `under_replicated`.

**Cause.** A restart epoch comes from the wall clock, so the returned replica had the later one. Its term made the running voters elect a leader in that epoch. The replica compares its log only with a leader of another epoch,
so it kept its own committed entries, and rejected the leader's for good. Its log could also have won that election.

**Fix.** Before a restarted replica resumes, it checks whether a quorum of verified voters is in terms below that of its last entry. A quorum has elected that entry's leader, so only a restore explains it.
The replica then goes to the quarantine and is merged, and its term reaches nobody. The model `replicas` assumes ordered epochs, and does not have the rule.

**Cost.** None.

**Test.** `TestDiskOfALostHistoryWithALaterEpochIsQuarantined`.
