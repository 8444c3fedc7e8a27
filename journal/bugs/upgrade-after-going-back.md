# OU3: a second upgrade after going back stopped both sites

**Found by** an independent tester of the recovery code and the operator's tools, a model.

**How it showed.** The nodes were upgraded from `05315de`, went back on empty data directories, and were upgraded again.
At the rise of the cluster version all of them restarted as `behind`, and both sites answered 503 until `site recover`.

**Cause.** `05315de` neither updates the anchor nor stores a run in its disk. The anchor named the wiped disk, and a disk without a run counted as older than any run.

**Fix.** At cluster version 1 the anchor also records the version of the site map that lists the disk. A disk without a history counts as the successor of the
anchor's disk only if its own map has the same bootstrap id, lists it, and has a higher version. A disk that was replaced has only maps from before
its successor's registration. The successor's unnumbered run takes the number of the anchor's run, so observers of that run do not convict it either.

**Tests.** `TestDiskWithoutHistoryIsBehindUnlessItsSiteMapIsNewer`, `TestOnlyLaterRunsOnOtherDisksConvictASuccessorDisk`, `TestMapPositionOfAnEarlierDiskProvesNothing`.

**Cost.** One more record in the anchor, which earlier releases ignore. If `05315de` runs a whole site on disks that had been replaced, until their map overtakes
the recorded version, the anchor no longer convicts them. That program has accepted those disks by then.

**Open.** An anchor that `fa3a08f` or `e7c7479` wrote has no map version, so it still convicts: `TestSuccessorDiskIsNotBehindAnAnchorOfAnEarlierRelease`. The changelog has the upgrade step.

| Rejected | Why |
| --- | --- |
| Ignore the anchor for every disk without a history | A replaced disk from before the upgrade has none either. |
| Compare the times of files | A restore renews them. |
| Ask which disk the other nodes last saw on a Raft message | Only nodes that share a group know, and only until they restart. |

**End.** With the [minimum version](../minimum-version.md) no node can go back to `05315de`, so the map record and its tests are deleted. An anchor that remains from
an earlier return still convicts the disk, which costs a 503 until `site recover` and no wrong answer. The changelog says to delete it before the migration.
