# TA2: a shard waited for a disk that had returned

**Found by** an independent tester of the fixes to cold starts, a model.

**How it showed.** As in [TA1](committed-tail-is-dropped.md), but b2 knew its entries to be committed, and so quarantined its replicas. Most shards answered 503 until `site recover`, which restored everything and reported possible loss.

**Cause.** A quarantined replica counted as compared only if its whole disk had been replaced.

**Fix.** It also counts if it comes from the node's present disk, and this run started with all writes of that disk.

**Test.** `TestCountersAndVerdictsTravel` covers the verdict. The tester's script, which failed 4 of 4 runs, passed both.

**Cost.** None.

**What failed.** The first version needed an unchecked disk. A node whose replicas are all quarantined marks its disk as checked at once, so it now remembers the verdict.

## EE3: the disk is marked as checked before its counters are compared

**Found by** a developer, a model, who checked what the fix of TA2 had left.

**How it showed.** If the mark precedes the answers of the other site and the witness, the disk is never proven in that run. The shard answers 503 until `site recover`, which loses nothing but reports possible loss.

**Cause.** The mark deletes the counters of the earlier runs, which the comparison needs.

**Fix.** If the mark precedes any verdict, the node keeps the earlier history in memory, and judges it by the same rule once the answers arrive. Until then it publishes the earlier checked run, so that no observer forgets those counters.
The result is the one that a later mark would have had, so the rule is no wider. A restart in between still loses the proof.

**Rejected on paper.** Delaying the mark also delays the renewal of the anchor's stamp, and leaves the node's verdict unknown for its other shards while both observers are down.

**Tests.** `TestDiskThatIsCheckedBeforeAnyComparisonIsProvenLater`, `TestOldDiskThatIsCheckedBeforeAnyComparisonIsNeverProven`.

**A flaky setup.** `TestDiskThatIsCheckedBeforeAnyComparisonIsProvenLater` failed in about 1 of 100 runs on a busy machine, each time without the stopped run's final counter at the witness. It stopped the node before the witness's first answer was saved,
and the stop then [published no final counter](stop-publishes-no-final-counter.md). The test now waits for that answer, and passed 3,600 times.
