# The backlog's CPU time

**Problem.** The goal on 40 nodes is 8,300 changes and 700 files per second and node, with the live p99 within 1.5 times its healthy
value. With 2 cores per node the live p99 had been ten times that (real-machines.md). All runs are single, on shared virtual machines
with software tunnels, under 75 live actions/s per node, with owed files of 64 bytes. Latency is that of all actions.

## Five nodes of 4 cores

32 shards, 1.5 million changes and 960,000 files. The healthy p99 was 90 ms. At commit 17d4e36 the catch-up ended in 62 s, so the earlier
stall (record-backlog.md) is gone. But records slowed from 50,000 to 8,000 per second once the first shards started on their files.
Applying records was 42% of the profile. With files, 14% went to decoding whole histories to find the open envelopes, 512 in one
flush. A leader now decodes only the last step, reads 64 records per flush, and rests so that a node spends an eighth of a core on it.

| Shipment | Hold time that is not counted as a queue | Changes per second, first 12 s | Live p99 over 32 s |
| --- | --- | --- | --- |
| A sixteenth of the window, up to 128 KiB | 10 ms | 63,000 | 138 ms |
| A quarter, up to 16 KiB | 10 ms | 75,000 | 144 ms |
| The same | 3 ms | 48,000 | 136 ms |
| The same | 0 | 26,000 | 134 ms |

I chose 5 ms. The p99 hardly moves, because a create at the returning site takes one more round trip until its shard attaches.

## Forty nodes of 2 cores

Five nodes had hidden the problem, because there a batch of files shares a few messages. Each row adds to the one above. The healthy p99 was 149 ms.

| Variant | Changes; files | Records drained | Live p50 / p99 |
| --- | --- | --- | --- |
| As above | 4.0; 2.5 million | 88 s | 131 / 1,286 ms over 110 s, with three restarts by mistake |
| Shipments of 8 to 16 KiB, files in batches of 512 | 2.9; 1.8 million | 99% in 46 s | 166 / 1,356 ms over 50 s |
| Not kept: tolerate 8 ms of foreign delay instead of 30 | The same | 99% in about 46 s | 133 / 1,198 ms over 50 s |
| **The throttle** | The same | 99% in 41 s, all in 50 s | **55 / 286 ms** over 110 s |

In the last run the p99 of a second was 220 to 570 ms while records arrived, and 120 to 140 ms with files alone. 92% of the files had arrived at its end.

Wrong guesses:

- **That the pacers would see a busy CPU.** The least delay of a round stays low until saturation, and their floors are in bytes:
  68 kB/s is a thousand small files per node, and 256 shards together ship 30,000 records per second.
- **That backing off saves CPU.** A shard at its floor sent fragments of 1 KiB, so the site had 13,000 Raft rounds per second with three
  records each. Fewer, larger messages raised the file rate from about 45,000 to 65,000 per second, and the backlog took the CPU that this freed.
- **That small pages protect live traffic.** A page of 64 files costs about as many messages on 40 nodes as one of 512.

## The throttle

Each node reads its machine's CPU times four times a second while a backlog drains, and sets a cost per file: up by 30% above 60% utilization,
otherwise down by 15%. Files wait for their cost. For records the receiver delays its reply, which the sender's pacer takes for a queue, so no
message changed. While records arrive, files cost eight times as much. The floor, 125 files or 1,000 records per second and core, is about
the goal on 8 cores. The constants were not tuned.

I rejected two signals without building them. The latency of the backlog's own lookups is that of the slowest of 40 nodes, so one noisy host would
hold every node at the floor. The process's own CPU time misses the kernel's work, half of the total here.

**Cost.** A machine that is busy for other reasons drains at the floor, and an idle one leaves 40% unused.

**Left.** The last 1% takes 40% of the time (scale.md). A shard's backlog has one sender and one receiver, and a node pulls from one partner,
so the slowest host probably sets the end. Spreading pulls over partners was not tried.
