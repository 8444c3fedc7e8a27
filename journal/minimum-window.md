# The minimum window under overload

## Problem

Past the limit of the disk, or of the cores at 2 x 40 nodes, admitted actions wait for seconds. The target is 90% of the best throughput at a p99 under 300 ms. **It is not met.**

`serafin bench --rate 1200 --file-size 409600 --series` on an idle machine with 2 x 3 nodes, six runs of 10 s: the disk takes the load for 5 to 8 s, and then slows down, probably as a
burst allowance ends. Four runs then fell to between 220 and 350 actions/s, at a p99 of 1.0 to 2.2 s.

## Cause

The [window](admission.md) never goes below 5 MiB per node, and nothing is refused below that. So the minimum queue grows with the nodes and not with the capacity: 30 MiB at one shared
disk, or 102,400 small requests at 80 nodes.

## Options

In the simulation of `controller_test.go`, where all nodes share one FIFO resource. A fixed delay is added to writes and not to probes, like that of a slow sync. Cells are utilization; p99 in ms.

| Minimum window | 6 nodes, 70 MB/s, 400 KB at 4 times that | 80 nodes, 25 MB/s, 4 KiB at 1.5 times | 6 nodes, 400 MB/s, full load, 300 ms fixed | 3 nodes, 25 MB/s, 4 KiB at half, 300 ms fixed |
| --- | --- | --- | --- | --- |
| **5 MiB** | 1.00; 782 | 1.00; 8,661 | 0.24; 540 | 0.50; 331 |
| During overload, the work of 1.5 latency targets, at least 1 MiB | 1.00; 340 | 1.00; 8,661 | 0.06; 662 | 0.50; 331 |
| During overload, 1 MiB | 1.00; 271 | 1.00; 8,661 | 0.06; 661 | 0.50; 331 |
| 128 KiB | 1.00; 271 | 1.00; 821 | 0.02; 1,321 | 0.06; 585 |

The three lower minimums also lowered the threshold of refusals, and kept the limit through a stall during overload.

## Decision

The minimum stays. The median latency cannot tell a queue from a fixed delay, so each lower minimum turns a slow cluster into one with a quarter of the throughput or less.
The refusals then keep the state of overload alive. VMs have a median of 128 ms at the design's load, which is above the target of 110.

A lower minimum needs a signal of saturation that is independent of latency, such as the bytes that wait for each disk and the run queue of each machine.
It also changes the documented 1,280 requests, and the 256 below which the history checker forbids a 429.
