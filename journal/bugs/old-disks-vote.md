# K4: nodes on old copies of their disks vote

**Found by** an acceptance test of `05315de`, by a model.

**How it showed.** False 404s, backward reads or second seals in 21 of 23 runs.

**Cause.** A restarted node trusted its disk if nobody objected within 1 s.

**Fix.** A restarted replica [needs a proof](../replica-verification.md), and a shard whose majority restarted [checks itself](../shard-confirmation.md). An [anchor file](../anchor-file.md) covers the last 100 ms that the [counters](../disk-counters.md) miss. U3 has what remains.

**Test.** `TestOldDiskWaitsForTheLateVoter` fails on `05315de`, and passes since 423ab7f. So does the script.

**Cost.** A restarted node waits for the other voters of its shards.
