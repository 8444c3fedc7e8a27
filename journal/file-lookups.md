# The cost of the gate, the check and a download

**Problem.** Each of `Ensure`, `Resolve`, `Check` and `Open` runs about 15,000 times a second per site, and a thread wake-up costs more than the work.

**Choice.** A query asks the fewest nodes that can satisfy it, this node first, with one message per node, and widens after a negative answer or 25 ms.
A replica holds a lookup for a file in flight until it arrives. Every write also pins, and leaves a confirmation in a direct-mapped table for one
second. So the gate for a file that has just arrived sends nothing on the node that fanned it out. On another replica it sends one call, which is
answered on the connection's goroutine with no index access. `Check` never uses these tables.

CPU per call over all nodes: 3 nodes per site in one process, 4 KiB files, 15,000 calls/s open loop, one file per call, on a machine shared with
other builds. The generator's own 11 to 16 µs are included.

| Call | First version | Now |
| --- | --- | --- |
| `Check` | 50 µs | 58 µs (same code) |
| `Open` | 60 to 64 µs | 62 µs (same code) |
| `Ensure` or `Resolve`, file not in the tables | 361 to 390 µs | 184 to 190 µs |
| Two-site upload | 807 to 874 µs | 709 µs (same code) |
| The same, then `Ensure` at the other site | 848 µs | 809 µs |

The first version asked all three replicas by mistake: it re-evaluated its limit after each node. I first read the profile, 42% scheduler and
25% system calls, as the unavoidable price of one message. A test now counts the nodes that are asked.

Not built: notices of durability that ride on later writes to the replicas, which would remove the gate's last message under load. The gate's
cost after an upload was between -25 and 100 µs, within the noise, since its call shares a system call with the writes on the same connection.

## Removing the gate's lookups

**Problem.** Counters in a running cluster showed 0.7 lookup calls per action, or 1.3 per new file, besides the five writes of each file. The
gate runs on the shard's leader, but the file had arrived at another node, which alone knew that it was durable.

**Choice.** Two changes:

- *Route.* A staged file of up to 12 KiB goes to the probable leader of its shard at the other site. `Ensure` there waits for the node's own
  running write, or finds its confirmation. Larger files keep the fixed partner, because they do not fit TCP's initial window on a connection
  that is mostly idle.
- *Forwarded pins.* A leader that has forwarded an action knows the epoch at which its site pinned the action's files. Its gate skips them, on
  the same evidence as a home that appends.

**Method.** Separate runs on the shared machine differed by 30% for one binary, and CPU per action *fell* when the host was short of CPU,
because more messages shared a write. So a throwaway build switched variants every 250 ms by the wall clock, in all nodes of one cluster, and
counted per phase. 3 nodes per site, the default workload, three runs. The standard error of the CPU figures is 2 to 4%.

| Variant | Lookup calls per action | CPU ms per action: 1,000/s | 3,000/s, saturated host | 3,000/s, with the event loop |
| --- | --- | --- | --- | --- |
| Neither | 0.76, 0.67, 0.72 | 7.15 | 2.69 | 2.28 |
| Route alone | 0.45, 0.40 | 7.09 | 2.62 | |
| Forwarded pins alone | 0.65, 0.59 | 7.02 | 2.66 | |
| Both | 0.30, 0.30, 0.29 | 7.06 | 2.69 | 2.19 |

Lookups fell by 58%. The CPU gain is 0 to 4%, which is within the noise, and latency did not change. I had expected more. The remaining calls
are presumably for files that an action references by hash.

The leader is a guess: the node that last answered this one for the shard, or else the first node of the initial placement. After the other site
has moved a shard, most nodes guess wrong, and the gate looks the file up as before. A small file now uses any of the peer's nodes, so a node keeps
up to one more connection per peer node. That was not measured on a large cluster.

## What a read costs, and what was left alone

Shares of a node's CPU at 3,000 actions/s. `go test -run XXX -bench 'CheckOf|Download' ./internal/blob` gave 24 µs for a check of three files and
18 µs for a download on the shared machine.

| Part | Share | Why it stays |
| --- | --- | --- |
| `statx` of the pack's path, per read and per batch | 1.3% | Reads succeed on an unlinked file. `fstat` or a cached directory would miss a pack that was moved away, and a timed cache would miss a fresh delete. |
| `pread` | 0.9% | The bytes have to be read to be checked. |
| Index lookup of a new file in Pebble | 0.7% | A filter in memory would have to be built at every start. |
| `statfs` per batch | 0.4% | A cached result would delay the refusal of writes on a full disk. |
| Goroutines of lookups and remote reads | 0.7% | They may wait for the disk. |

## Later

The route to the gate's node and the forwarded pins were removed with the [streaming path](streaming-writes.md), which starts the lookups earlier instead.
