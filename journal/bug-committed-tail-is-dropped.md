# TA1: the fix of HT1 dropped acknowledged steps

**Found by** an independent tester of the fixes to cold starts, a model. The bug was in no release.

**How it showed.** In an isolated site, b1 and b2 acknowledged 24 seals. Then b1 was restored from a copy, and started with the stale b3. When the intact b2 started 16 s later,
its replicas were merged without effect and deleted. All 24 seals were lost, and both sites said `in_sync`.

**Cause.** [That fix](bug-uncommitted-tail-is-merged.md) relied on `MayLackCommits`, which asked whether the proven disks meet every quorum. It counted b2 among them, although the leader's log
did not include that of b2. Until then the error had been hidden, because the merge restored the steps anyway.

**Fix.** With a late or missing voter, every other disk must be compared, have its last writes, and show no reboot. A disk that is behind always leaves the run unproven.

**Tests.** `TestLateVoterRestoresWhatAnOldDiskHasForgotten` has 581 violations without the fix. `TestOverwrittenTailHoldsAShardOnlyIfItMayHaveBeenCommitted` has the other kinds of disk. The tester's script passes.

**Cost.** HT3's hold remains after a reboot of any of the shard's machines.

**Lesson.** A rule that had only decided between a fork and none was reused to delete. Its unit tests shared the wrong premise, and no model has both a Raft log and the merge.
