# Fewer hand-offs around the event loop

## Problem

With 4 KiB files an action cost 2.6 ms of CPU at 3,000/s, and over 4 ms at 600/s. While the runtime has an idle processor, each
goroutine that becomes runnable wakes a thread. That thread wakes another to look for more work, and the result wakes the [loop](event-loop.md).
An execution trace of one node (`/debug/pprof/trace`, `go tool trace -d=parsed`) gives the goroutine starts by stack.

## Changes

Goroutine starts per action on 2 x 3 nodes at 300 actions/s, from one trace each on an overloaded machine:

| Source | Change | Before | After |
| --- | --- | --- | --- |
| Each group's writes at a tick | One goroutine for all groups | 2.25 | 0.23 |
| The loop's stall check, every 10 ms | A timerfd that the loop postpones | 1.84 | 0 |
| A signature's file check | Callbacks, and a goroutine only if a file is missing | 0.63 | 0 |
| Checks of silent connections | They expire together, every 100 ms | 1.35 | 1.31, in at most 0.2 batches |
| Local lookups and reads | On the loop while they average under 120 µs | 1.84 | 2.03 |
| Jobs that leave the loop | Reused goroutines, whose stacks have grown | 5.92 | 3.12 hand-offs |

On that machine the lookups mostly stayed off the loop, and they now include the local part of a signature's check. The last row varies with the load.

A read of a hung disk delays the loop once per kind of task, by 1 to 20 ms. The local part of a signature's check now has the 2 s timeout of a remote one.

## Not kept

The commit "Add switches for the designs that reduce thread wakeups" selects each design by `VARIANT`. The kept ones are `in` (tasks) and `tm` (timers).

| Design | Reason |
| --- | --- |
| `np`: the loop waits in the runtime's poller | The first system call after each idle period wakes the runtime's monitor: 11 to 25 of its context switches per action at 600/s, against 4 to 9. |
| `raw`: the loop waits in a raw `epoll_pwait` of 4 ms | It keeps a processor that other goroutines, heartbeats too, may need. |
| `slack`: a timer slack for the monitor thread | Setting it for another thread needs `CAP_SYS_NICE`. |
| `p1`, `p2`: one or two processors | A compaction or the collector holds one for 10 ms. |
| HTTP handlers as coroutines of the loop (`iter.Pull`) | Not built. A switch wakes no thread, but every wait of a request would have to become a yield. |
| Fewer checks per write | Not built. The inventory write is 0.5% of the CPU, `statfs` 0.9%, `statx` 1.4% and the token 0.3%. The log already writes asynchronously. |

## Timings

`scripts/measure` on 2 x 3 nodes and 32 vCPUs: three alternating runs of 2.5 s, bc4a7b6b without switches against 3ba3fb85. No action failed.
The changes were not timed alone. All figures are in ms.

| Load | CPU per action before | After | p99 before | After |
| --- | --- | --- | --- | --- |
| 4 KiB, 600/s | 4.67, 4.99, 4.71 | 5.01, 4.05, 4.51 | 41, 40, 40 | 41, 39, 41 |
| 3,000/s | 2.82, 2.63, 2.58 | 2.54, 2.30, 2.42 | 55, 49, 57 | 51, 46, 47 |
| 12,000/s | 1.58, 1.48, 1.43 | 1.38, 1.41, 1.39 | 661, 110, 123 | 163, 87, 130 |
| 400 KB, 300/s | 11.6, 10.4, 10.9 | 10.4, 9.5, 9.6 | 45, 43, 43 | 43, 43, 44 |

The gain is 8% at 3,000/s, where the target was half. One run of each other design at that rate, on top of the kept ones:

| | `raw` | `np` | `slack` | `np,p1` | `raw,pass` (passes of 1.5 ms) | `raw,nap` (100 µs of sleep before a wait) |
| --- | --- | --- | --- | --- | --- | --- |
| CPU per action | 2.50 | 2.65 | 2.36 | 1.75 | 2.32 | 2.30 |
| p50 / p99 | 40 / 54 | 42 / 51 | 40 / 48 | 44 / 193 | 41 / 50 | 43 / 50 |

With one processor no hand-off wakes a thread, and an action still costs 1.75 ms. So fewer wake-ups alone are unlikely to reach 1.3 ms.
