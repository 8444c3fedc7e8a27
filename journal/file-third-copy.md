# Sending the third copy of a small file later

**Problem.** A small file needs two copies before its step, but three are sent at once, and each usually costs its own socket write, wake-up and sync.

**Option.** Commit 0f5842e writes files of up to 12 KiB to two nodes, and sends the third copies at each multiple of 10 ms on the wall clock, so that
all senders' copies share a sync. A failure sends the third copy at once. A slow node is covered within 10 ms.

The variants alternated every 250 ms in one cluster of 3 nodes per site, as in [file-lookups.md](file-lookups.md). The machine was shared, and its
host short of CPU. Each cell is at once / deferred. Times are in ms, measured in the server. The standard error of the CPU figures is 1.5 to 3%.

| Run | CPU per action | Pack syncs per action | Action with a file, p50 | p99 | Opening a download, p99 |
| --- | --- | --- | --- | --- | --- |
| 1,000/s | 7.06 / 7.03 | 1.49 / 1.51 | | | |
| 2,000/s | 5.09 / 4.95 | 1.53 / 1.37 | 44.1 / 44.7 | 107 / 78 | 0.46 / 0.50 |
| 3,000/s, saturated host | 2.52 / 2.45 | 0.39 / 0.34 | | | |
| The same | 2.69 / 2.51 | 0.43 / 0.41 | 94.7 / 100.1 | 218 / 216 | 2.0 / 2.7 |
| 3,000/s, with the event loop and the shared log | 2.19 / 2.19 | 0 / 0 | 47.9 / 48.6 | 133 / 137 | 0.47 / 0.45 |

The p99 column shows stalls of the host: in the second row, actions without a file differed as much.

**Choice.** All three at once; commit 179cd54 removes the option. It saved about 3% while a batch of files had its own sync, and nothing once files
shared the Raft log's write. The median rose in every run, since a write waits for the slower of two nodes instead of the second of three. With
independent disks the tail would suffer more than here. A gate on another node could also wait 10 ms for a replica that has not been sent the file.

Wrong guess: I expected a third of the syncs to go. At low rates a 10 ms batch holds one or two files, and at high rates batches form anyway.
