# RE4: EIO during one start hid intact records for good

**Found by** an independent tester of recovery, a model.

**Symptom.** After reads in `records/` had failed during one start, 40 of 40 `single_site` envelopes answered 503 `envelope_missing`. `acknowledge-loss` then deleted their intact tables.

**Cause.** EIO counted as damage, and three results of it were final: the inventory called a log foreign, the quarantine stored an empty description,
and a merge called the replica merged.

**Fix.** A file that cannot be read stays usable. The quarantine records each read that the system fails, whatever the error. It repeats those every 5 s and before
`acknowledge-loss` deletes anything, and once one succeeds the source is described and merged again. A description that met an error is made again at each start.

**Cost.** A sector that stays unreadable keeps `quarantine_damaged`, and so stops cleanup, until `acknowledge-loss`. That command still deletes what it cannot read.

**Tests.** `TestDiskIsDescribedAgainAfterReadErrors` and `TestReadThatFailedCannotReleaseARepairedReplica`. They call the new methods, so only the tester's script
shows the failure without the fix. It now passes (one run).
