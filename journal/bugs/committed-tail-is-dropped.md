# TA1, TD1, TD2, TD3: a fix of HT1 dropped acknowledged steps

**Found by** two independent testers of the fixes to cold starts, both models. Only TD3 was in a release.

**How it showed.** In an isolated site, b1 and b2 acknowledged 24 seals. Then b1 was restored from a copy, and started with the stale b3. When the intact b2 started 16 s later,
its replicas were merged without effect and deleted. All 24 seals were lost, and both sites said `in_sync`.

**Cause.** [That fix](uncommitted-tail-is-merged.md) dropped a replica's overwritten entries unless `MayLackCommits`, which asked whether the proven disks meet every quorum.
It counted b2 among them, although the leader's log did not include that of b2 (TA1). Until then the error had been hidden, because the merge restored the steps anyway.

**What failed.** Requiring every other running voter to be proven. The seals were lost again if b1 was down or wiped by the time b2 started, since nothing had stored that it was old (TD1). They were also lost under a leader of `fa3a08f` (TD2).
That release has the miscount too: on this path it drops a sealed envelope whose create key the other site has also accepted (TD3).

**Fix.** The rule that dropped the entries and skipped their hold is removed. `MayLackCommits` still decides whether a conflicting step forks, so it is corrected too:
with an overwritten replica all disks must be proven, and an old disk is recorded in the first round that sees it.

**Tests.** `TestLateVoterRestoresWhatAnOldDiskHasForgotten` and `TestLateVoterRestoresWhatAnOldDiskThatIsDownAgainHasForgotten` have 581 and 133 violations on the two faulty versions.
`TestOldDiskLeavesARunUnprovenBeforeAnyDecision` and `TestOverwrittenTailLeavesARunUnprovenUnlessAllDisksAreProven` cover the correction. The second tester's 14 directed runs on the fix lost nothing.

**Cost.** HT3 is open again.

**Lesson.** A rule that had only decided between a fork and none was reused to delete. Its unit tests shared the wrong premise, and no model has both a Raft log and the merge.
