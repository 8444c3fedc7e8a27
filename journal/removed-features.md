# What was kept of the unreleased work, and what was removed

**Problem.** The recovery from bad disks was built after `05315de`, and features and speed work were built on top of it. None of it was released, because two fault tests
failed in CI. The features were unfinished, and with 4 KiB files the result was slower than the release (p99 248 ms against 179 at 30,000 actions/s).

**Route.** Only the last tree survived, as commit 423ab7f. So a return to the commit before the speed work was impossible, and the features were removed from that tree:
15,000 lines, in the commits up to f802fe7. Other commit ids between `05315de` and 423ab7f that the journal names no longer exist. The measuring scripts that it names are in 423ab7f.

| Removed | Reason |
| --- | --- |
| Derived files and uploads of appended bytes | A feature, with a pack format in which one file depends on another. Packs are format 1 again. |
| The precondition `replaces` | A feature. It is [restored](file-precondition.md) in 0.3. |
| The cache of popular files, hedged reads | Speed |
| Verdicts on slow nodes, partners by latency, the client's steering, `fault slow`, the HAProxy example | Speed. The checker's excuses for slowed nodes went with them. |
| Hedged writes, live writes that avoid a late replica, the pause of repair beside late writes | Speed. They made [a repeated upload look new](bugs/repeated-upload-is-new.md), and [starved repair](bugs/repair-starved.md). A failed, silent or stalled node still gets a substitute. The gains in [packet loss](packet-loss.md) and [back-pressure](background-back-pressure.md) were measured with them. |
| TCP retransmission options | Speed |
| Stage timing, `Server-Timing`, the new workloads and measuring scripts | Tools for speed work. The published figures are those of the release again. |

| Kept | Reason |
| --- | --- |
| Replica verification, disk counters, anchor files, quarantine, merging, the comparison of files, cluster time and cluster version, with the model and the storage sweep | The recovery work: K1 to K10 and others |
| Admission, memory budgets, connection limits, shared feed reads, paged records | They fix crashes and hangs: N38, N40 to N42, parts of K32 and K33. |
| The verdict on a lost route, and relays | K31 |
| Back-pressure on the backlog | K30 |
| The streaming write path, with its lanes | The scripts of N47 and N48 pass with it, and admission and the recovery of files are built on it. Restoring the old path under them would have given a combination that no test had ever run. |
| Parallel reference checks and larger batches in the cleanup, the compaction's copier, the choice of the least loaded replica | Speed work that was left in: it is small, changes no format or API, and shares its files with recovery code. |
