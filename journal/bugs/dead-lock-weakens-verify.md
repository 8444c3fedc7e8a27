# HB4: after one run beside a dead lock, `verify` accepted objects that were put back

**Found by** an independent tester of backups, a model, who tested the fix of GB1. That fix introduced it.

**Symptom.** A run was killed, and the next one started before `unlock`. After any number of complete runs, `verify` exited with 0 for a bundle that was put back.

**Cause.** A run beside any shared lock writes `concurrent-runs`, and only a `run --full` deleted it.

**Fix.** A run that finds the marker and has the only lock compares all shards, and so deletes it. It does so after its pass over the changes, and only if that was complete and reached both sites. The finder's script passes.

**Rejected on paper.** Comparing at once, as the finder suggested: an incomplete run cannot delete the marker, so during an outage or a fork every run would compare every shard.

**Also fixed**, from the tester's reading: `run --full` replaced missing shared files only if it was complete, so one forked envelope prevented that.

**Tests.** `TestFirstCompleteRunAfterUnlockMakesVerifyStrict`, `TestIncompleteFullRunReplacesDeletedSharedFile`. `TestVerifyNamesObjectThatWasPutBack` now expects the strict result after a plain run instead of a full one.

**Cost.** One comparison after each overlap with another run or a restore.
