# DF1: `files_owed` can count a file twice

**Found by** an independent tester, a model, as a lead.

**How it showed.** After a catch-up had made no progress for 60 s, `files_owed` counted a file twice. The count returns to 0 with the catch-up.

**Cause, read from the code.** The comparison of files then stops waiting for the catch-up, and owes each missing file in the shard of its file group. The catch-up owes it in the shard of its envelope.

**Attempt, not kept.** The shard scanned its owed list before it added a difference. The test below then passed, but each command blocked the shard for 72 to 97 ms per 100,000 owed records (a busy machine).
And the scan sees only one shard, whereas the catch-up usually owes the file in another.

**Rejected on paper.**

| Option | Why not |
| --- | --- |
| Leave the comparison's files uncounted while a catch-up is stalled | One lost file stalls a catch-up, and a later loss of disks would then show no owed files |
| Wait without a limit | One stalled file would keep every other missing file from being fetched |
| Ask the shards whether they owe the file | An owed list has no index by file. One would add a replicated row per owed file to every catch-up |

**Fix.** During a stalled catch-up the comparison [fetches files without owing them](../site-rebuild.md). The test of the shard's owed list, which was expected to fail, gave way to tests of the comparison and the status.
