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
