# One late file and the rest of its shard

**Problem.** The peer's gate holds a shard's whole log for one file, so a view waits for the file of another envelope. Only files over
1 MiB crossed before their step (file-before-record.md).

## Two designs

**Delayed steps** (f4528ae, kept). The node that received the file estimates its lag: the bytes queued to its partner, times the median cost per byte of
the last nine writes. That cost leaves out the round trip of a probe and 15 ms for storing, so it is 0 on a healthy route. The step is submitted after the
lag, or when the file is confirmed. Above 150 ms, or behind stalled writes, only the confirmation counts. A forwarded step waits in the same place, and its
home appends it only with the file.

**Held entries** (fc93c04, removed by e506f7f; run `scripts/generate` to build it). The peer commits every entry at once and lists those that lack a file in its reports.
Neither site shows such a step, or a later one of its envelope. The prototype keeps the list in the leader's memory and ignores takeovers. A real one needs
a second Raft command per late file, so the prototype's figures flatter it.

## Measurements

`scripts/measure-late-files` with 400 KB files, steps 800 ms apart and 12 s per run, on a 32-core machine of its own with the data in memory. The shard counts
give each shard about the peak's 12 actions/s. Each design was built by itself on 0005bf8 and ran three times in turn, with the four scenarios at once. Cells are ms.

| Scenario | Figure | Neither | Delayed steps | Held entries |
| --- | --- | --- | --- | --- |
| No cap, 70/s | p99 of a view | 40, 36, 38 | 37, 36, 38 | 37, 36, 38 |
| | p99 with a file | 58, 42, 42 | 43, 42, 42 | 128, 42, 46 |
| 100 Mbit/s, 58% used | p99 of a view | 170, 128, 142 | 140, 163, 134 | 140, 132, 147 |
| | Its p99 at the gate | 4, 3, 3 | 3, 3, 3 | 3, 2, 3 |
| | p50 with a file | 104, 88, 100 | 101, 106, 98 | 109, 106, 102 |
| 50 Mbit/s, 150% offered | p50 of a view | 191, 183, 262 | 181, 283, 189 | 189, 190, 212 |
| | Its p99 at the gate | 6, 3, 3 | 3, 4, 4 | 3, 3, 3 |
| Two of five nodes at 300 Mbit/s | p99 of a view | 608, 296, 356 | 397, 366, 344 | 266, 312, 380 |
| | Its mean at the gate | 18, 10, 14 | 16, 10, 13 | 6, 9, 14 |
| | p50 with a file | 65, 55, 59 | 70, 65, 69 | 65, 64, 69 |

**Neither design gained more than the spread of the runs.** Held entries may be better with slow nodes, but not clearly, so finality stays as it is.
Delayed steps cost an action with a file about 8 ms there.

They stay for the case that these runs lack: a route whose writes are stalled or far behind while records pass. They also allow the gate to fetch
a missing file after at most 300 ms instead of 2 s (site-return.md).

## Wrong guesses

- **That a full link fills the gate.** The router has one queue, so a step arrives behind its file. A view waits in that queue, which neither design shortens.
  Admission keeps the sender's own queue short.
- **That the sender sees what is late.** With slow nodes the gate also waits for their answers to its lookups, which no queued bytes predict.
- A first series ran five to ten clusters on one disk. Every variant had a p99 of seconds, also without a cap, so it was discarded.

**Left.** The first files of a sudden stall still block their shards until they are sent again or fetched.
