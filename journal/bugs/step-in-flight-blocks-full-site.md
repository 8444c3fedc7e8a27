# K36b: a step in flight blocked its shard when two disks filled at once

**Found by** a developer, a model, as the rest of K36 in [full-site](../full-site.md#a-full-site-that-cannot-fence-itself).

**Symptom.** At a site that could not fence itself, another program took two disks into their reserve while a step's file was crossing. The shard's log then waited at the gate until space was freed, and so did views, purges and reads.

**Cause.** The step was appended before the report of the full disks, and no node would store its file.

**Fix.** From cluster version 6, a gate that fails for full disks tells the file's nodes, which then store that file in the first half of their reserve. The next attempt passes.
The allowance belongs to the file, so no write needs a flag. Only the gate gives one: the confirmation that precedes later steps still fails, and refuses them.

**Tests.** `TestStepInFlightWhileTwoDisksFillAtOnceBlocksNoShard` fails without the fix. `TestOnlyAnAllowedFileUsesTheFirstHalfOfTheReserve` covers the limits.

**Cost.** The shard waits for about 3 s. Compaction loses as much space as those files take.

**What remains.** With under half of the reserve free, a shard's leader stores no step at all, so the log waits for space as before.
