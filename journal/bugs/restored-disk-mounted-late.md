# EE2: a restored disk counted as complete once it was in the quarantine

**Found by** a developer, a model, who checked what the fix of [TA2](refuting-voter-is-not-counted.md) had left.

**How it showed.** Site a ran alone, lost the witness, and sealed 12 envelopes on a1 and a2. The disk of a1 was rolled back, and the machine a2 was restored whole.
a2 first started without its disk, which was mounted seconds later. The site rebuilt its shards with no operator command, reported `steps_lost`, and sealed the envelopes again.
With the disk mounted from the start, the site waited for `site recover`.

**Cause.** The counters alone judged a quarantined replica, and no observer had seen the last writes. Only the anchor file's stamp shows such a restore, and the run without the disk had renewed it.

**Fix.** The anchor file keeps the number of the last run that found an invalid stamp. A disk that has not been checked since that run, and whose final counter no observer has,
enters the quarantine as a possible old copy. Its replicas are merged as before, but prove nothing. The mark is stored with them, so it also outlasts a restart of the node.
The new record is local and follows all others, so earlier releases ignore it.

**Tests.** `TestRestoredDiskThatIsMountedLateSealsNothingTwice` has 450 violations without the fix. `TestDiskOfARestoredMachineStaysUnprovenAfterARunOnAnotherDisk` covers the record.

**Cost.** A reboot looks like a restore. If a shard depends on a disk that was mounted late after a reboot, and the other site lacks some of its steps, it now needs `site recover`.
After a graceful stop that happens only if the node quarantines the disk before an observer has answered.

**Rejected on paper.** Requiring that an observer heard the disk's run end. An isolated site whose disks were only unmounted would then need an operator too.
