# Multiraft: batching appends and fsyncs

## Problem

The first version had one fsync per node for all groups, and sent each append as soon as Raft produced it. At 30,000
proposals/s it cost 290 µs of CPU and 124 allocations per proposal over three hosts. The budget is 700 µs per action
for six nodes, and an action needs several commits. In the profile, system calls were 21%, the Go scheduler 18% and
memtable inserts 14%. Raft's `Step` was 7%.

Wrong guess: that the transport's write queue and the mailbox would batch by themselves under load. With free cores
a group handles a proposal before the next arrives, so nearly every proposal had its own entry, two appends and two
responses.

## Method

`BenchmarkCommit`: three hosts in one process, mutual TLS on loopback, one real disk, 12 groups with uneven traffic,
400-byte proposals, open-loop Poisson arrivals, latency from the intended start to the apply at the leader. CPU is
the whole process: three hosts, the generator and the state machine's writes. Variants ran alternately, three runs
each of 3 or 4 s. **Other builds shared the 32-core machine and its disk (load average 11 to 88).** Tail latencies
mostly show that, and a slower disk lowers CPU per proposal because it batches more. The runs are too short to
reach steady compaction. Cells give the lowest and highest run.

Commit `5190d38` has all variants, selected by these letters in the environment variable `X`:

- **M**: merge consecutive appends, and consecutive acknowledgements, in an outbox.
- **H**: hold every append until the node's next group commit starts, then send one frame per node.
- **N**: with H, but a group that has no write pending sends at once.
- **Q**: with H, but send at once while fewer than 8 writes are queued on the node.
- **P**: hold a group's proposals until its pending write is durable.
- **S**: a 16 MiB memtable instead of 64 MiB, in the hope of fewer cache misses in the skiplist.

## Results

| First series | 3,000/s: CPU µs | p50 ms | 30,000/s: CPU µs | p50 ms | allocations |
| --- | --- | --- | --- | --- | --- |
| none | 616-973 | 2.0-4.9 | 217-285 | 3.4-4.6 | 105-131 |
| M | 719-782 | 1.9-4.9 | 199-307 | 2.6-5.3 | 92-130 |
| HM | 642-746 | 2.6-5.8 | 101-161 | 4.8-11.0 | 47-73 |
| HMS | 596-709 | 3.3-4.4 | 146-169 | 6.5-6.7 | 67-68 |
| PM | 708-781 | 2.3-4.6 | 132-145 | 5.8-6.9 | 38-43 |
| HPM | 672-794 | 2.4-3.6 | 123-161 | 4.4-13.9 | 31-53 |
| none, 2 ms between fsyncs | 613-756 | 3.8-4.3 | 199-294 | 4.3-7.2 | 96-124 |
| HM, 2 ms between fsyncs | 458-643 | 4.9-5.8 | 114-139 | 6.3-10.0 | 56-61 |

| Second series | 3,000/s: CPU µs | p50 ms | 30,000/s: CPU µs | p50 ms | allocations |
| --- | --- | --- | --- | --- | --- |
| none | 821-884 | 2.1-3.2 | 222-293 | 4.3-6.8 | 99-118 |
| HM | 711-947 | 2.3-4.1 | 114-183 | 4.3-8.9 | 58-80 |
| **HMN** | 709-865 | 2.3-3.1 | 133-171 | 4.3-7.0 | 63-81 |
| HMQ | 700-874 | 3.1-4.5 | 141-184 | 4.3-8.4 | 63-84 |
| PM | 714-947 | 2.6-4.6 | 119-149 | 6.2-10.6 | 30-41 |

M alone gains nothing, since nothing waits long enough to be merged. S shows no gain. H takes about 40% off the CPU
time at 30,000/s. P saves a little more, but a held proposal misses a whole group commit, and its median is the
highest. HMN has H's saving, and its medians at 3,000/s cannot be told from sending at once, so it stays. The
latency differences between HM, HMN and HMQ are within the noise; N was preferred because it never delays an idle
group.

## The group commit window, on the final code

| `MinSyncInterval` | Rate | CPU µs | fsyncs/s per host | p50 ms | p99 ms |
| --- | --- | --- | --- | --- | --- |
| 0 | 3,000 | 684-765 | 810-918 | 2.5-3.1 | 8.7-12.9 |
| 2 ms | 3,000 | 607-666 | 385-396 | 3.9-4.6 | 10.8-12.3 |
| 0 | 30,000 | 127-142 | 347-572 | 5.8-8.8 | 23.9-27.8 |
| 2 ms | 30,000 | 129-159 | 343-388 | 5.2-6.7 | 18.1-25.4 |

Three commits lie in series on an action's path, so 1.5 ms each is too much for a tenth of the CPU. The window is off.

## Not measured alone

These were in the first version: dropping appends that only announce a commit index, not writing a HardState whose
only change is the commit index, and sending a follower's acknowledgement from the log writer without waking the group.

## What remains

At 3,000/s almost nothing can be batched without adding latency, and a proposal costs about 700 µs. In the first
version's profile at that rate, system calls were 28% and the scheduler 21%. The figures need repeating on a quiet
machine, with one process per node.

`MinSyncInterval` was removed with the [shared write-ahead log](write-ahead-log.md), where the window was measured again.
