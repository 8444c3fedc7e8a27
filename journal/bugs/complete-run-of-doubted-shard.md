# GE3: a run was complete while the shards reported that they may lack envelopes

**Found by** an independent tester of edge cases, a model.

**Symptom.** An isolated site sealed 20 envelopes on two nodes. One returned from an earlier copy while the other was down. A run exited with 0, and had 10 of 30 envelopes.

**Cause.** The scan tested only for doubtful steps of known envelopes. A list also tests whether unknown ones may be missing.

**Fix.** A page says whether the shard is recovering or has doubted births, which is the test of a list. Either makes the run incomplete. The finder's script passes: the run stores 10 envelopes, names 12 shards and exits with 1. In virtual time a run was complete 0.4 s after the missing node had started.

**Rejected on paper.** A warning alone would have reset the backup's age, and so kept the alert silent.

**Tests.** `TestBackupIsIncompleteWhileShardMayLackEnvelopes`.

**Cost.** No run is complete until the doubt ends, which after a power loss of a detached site needs `site recover`. A single run that meets a short recovery must be repeated.
