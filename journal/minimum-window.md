# The minimum window under overload

A node with a scheduling delay has since had [a window without that minimum](bugs/overload-silences-requests.md). The rest of this entry still holds for a saturated disk, and for the target of the latency.

## Problem

Past the limit of the disk, or of the cores at 2 x 40 nodes, admitted actions wait for seconds. The target is 90% of the best throughput at a p99 under 300 ms.

`serafin bench --rate 1200 --file-size 409600 --series` on an idle machine with 2 x 3 nodes, six runs of 10 s: the disk takes the load for 5 to 8 s, and then slows down, probably as a
burst allowance ends. Four runs then fell to between 220 and 350 actions/s, at a p99 of 1.0 to 2.2 s.

## Cause

The [window](admission.md) never went below 5 MiB per node, and nothing was refused below that. So the minimum queue grows with the nodes and not with the capacity: 30 MiB at one shared
disk, or 102,400 small requests at 80 nodes. `TestOverloadOfSeveralNodesKeepsTheLatency` shows that, and is expected to fail.

## Lower fixed minimums

In the simulation of `controller_test.go`, where all nodes share one FIFO resource. A fixed delay is added to writes and not to probes, like that of a slow sync. Cells are utilization; p99 in ms.

| Minimum window | 6 nodes, 70 MB/s, 400 KB at 4 times that | 80 nodes, 25 MB/s, 4 KiB at 1.5 times | 6 nodes, 400 MB/s, full load, 300 ms fixed | 3 nodes, 25 MB/s, 4 KiB at half, 300 ms fixed |
| --- | --- | --- | --- | --- |
| **5 MiB** | 1.00; 782 | 1.00; 8,661 | 0.24; 540 | 0.50; 331 |
| During overload, the work of 1.5 latency targets, at least 1 MiB | 1.00; 340 | 1.00; 8,661 | 0.06; 662 | 0.50; 331 |
| During overload, 1 MiB | 1.00; 271 | 1.00; 8,661 | 0.06; 661 | 0.50; 331 |
| 128 KiB | 1.00; 271 | 1.00; 821 | 0.02; 1,321 | 0.06; 585 |

The three lower minimums also lowered the threshold of refusals, and kept the limit through a stall during overload.

The median latency cannot tell a queue from a fixed delay, so each lower minimum turns a slow cluster into one with a quarter of the throughput or less.
The refusals then keep the state of overload alive. VMs have a median of 128 ms at the design's load, which is above the target of 110.

## Where admitted requests wait

`scripts/measure-overload` at `66852cb` on an idle machine with 32 cores, one run each.

**The disk** takes 1,100 MB/s for about 8 s, and then 450. The cluster then finishes 390 actions/s, at 1.2 MB of writes each; a healthy one writes 1.4 MB per action.
So no work is wasted on the disk. Creates and signatures spend 216 ms on local copies and 62 in admission: the queue is the minimum window itself.

**The cores** have no sharp limit, because longer queues form larger batches. The generator had its own cores.

| Cluster, 4 KiB | Actions/s: p50, p99 in ms |
| --- | --- |
| 2 x 3 on 4 cores | 1,481: 48, 99; 2,424: 66, 170; 3,135: 107, 272; 4,016: 247, 597; 5,062: 563, 1,804 |
| 2 x 40 on 24 cores | 978: 45, 108; 1,734: 940, 2,484; 2,494: 1,172, 2,930 |

So no admission rule reaches both targets there: a p99 of 300 ms allows about 65% of the highest throughput. At 5,000/s the 80 nodes collapsed, with 8,182 answers of 503 and 117 of 429,
because 100 requests per node already wait for 2 s.

## Design: shedding

Nothing changes until a node refuses a request by the old rules, so bursts, stalls and failovers get no new refusals. From then on it tests the latency by lowering the limit.

| Part | Choice | Reason |
| --- | --- | --- |
| Signal | The 90th percentile of writes, or the median with a shared window, against 1.25 times the old target | Half of the writes have no file, so the median misses the disk's queue. |
| Creates | Refused at once above 60% of the limit | The steps of admitted envelopes then rarely wait. |
| Other requests | Wait for at most 80 ms | The slowest 1% had waited 230 to 907 ms for admission. |
| Speed | -8% to +4% per 100 ms | A create causes most of its load later, so a fast rule oscillates. |
| A slow cluster | After 1 s at the lowest limit with a high latency and a low throughput, the minimum returns. All nodes retry at the same time of the wall clock. | One node alone cannot shorten a shared queue. |
| The end | The limit always admits 1.5 times the demand from before the overload | A load that is slower than the target would otherwise be refused for ever. |
| Many nodes | Over ten nodes of a site share one minimum window while their timers are 4 ms late | They never reached the first refusal. |

Each part alone, in the simulation of `shedding_test.go`. Cells are utilization; p99 in ms.

| Rule | Disk | 80 nodes | Slow, large writes | Slow, small writes | Slow and overloaded |
| --- | --- | --- | --- | --- | --- |
| Before | 1.00; 782 | 1.00; 8,661 | 0.24; 540 | 0.50; 331 | |
| The shared minimum | 1.00; 782 | 1.00; 542 | 0.24; 540 | 0.50; 331 | 1.00; 661 |
| Also shedding | 1.00; 158 | 1.00; 165 | 0.22; 580 | 0.50; 331 | 0.99; 900 |

A whole cluster in virtual time, with a saturated commit log, admits 224 creates/s at a p99 of 447 ms without shedding, and 210 at 231 ms with it.

A throwaway simulation had envelopes of seven steps, a disk with a token bucket, and the measured curve of the cores. Its first row matched the machine: 330/s at 400 ms, and 3,209/s at 333 ms.
Cells are actions/s; p99 in ms, from one run each.

| Rule | Disk | 4 cores |
| --- | --- | --- |
| The median, -25% to +5%, the old waits | 384; 383 | 3,028; 340 |
| Only waits of at most 80 ms | 389; 268 | 3,124; 337 |
| Only -5% to +3% | 378; 314 | 2,985; 332 |
| Only a bound on the growth of the rate of creates (dropped) | 385; 396 | 2,707; 291 |
| **Chosen** | 385; 207 | 2,888; 276 |

In that simulation the chosen rule refuses 6 later steps per 100 admitted actions at the disk, 1 on 4 cores, and 18 at 80 nodes, whose windows hold a few requests each.

## Results

**The targets are not met together.** `scripts/measure-overload` on the idle machine; cells are actions/s, then p99 in ms, for each run. The runs before alternated with an earlier version
of the shedding, and not with these. No answer was `single_site`.

| Load | Before | With shedding |
| --- | --- | --- |
| 1,200/s of 400 KB, seconds 15 to 22 | 624, 598, 373; 976, 1,309, 1,229 | 308, 317, 837; 241, 273, 1,198 |
| 12,000/s of 4 KiB on 4 cores, seconds 5 to 10 | 4,247, 4,387, 3,561; 2,691, 2,324, 3,477 | 2,460, 2,632, 2,118; 482, 391, 425 |
| 5,000/s at 2 x 40 on 24 cores, seconds 5 to 11 | One run of seconds 1 to 9: 1,720, falling to 2; 7,319; 8,182 answers of 503 | 771, 1,078, 896; 656, 484, 472; no 503 |

The disk's rates above 390 include the end of its burst allowance, and so the onset. Past it, the shedding keeps 80% of the throughput.
On 4 cores the first measured second had only 616 to 969 actions, and the last one 2,128 to 2,800 at a p99 of 229 to 276 ms.

At 2 x 40 the first version, with the median and a higher minimum, finished 1,150 to 2,330 actions per second at a p99 of 330 to 850 ms, in two runs. So a shared
window now uses the median. That combination ran only in the simulation.

## Decision

The shedding is removed; `1fbfaf09` is the last commit that changed it, and has it switched on. It met neither row. On four cores it completed 40% fewer actions and still missed 300 ms.
It also needed a weaker guarantee, since a 429 could follow a justified one for 3 s whatever the load, and its last rule had run only in the simulation.
The shared minimum window is the part to build again: it is meant for the collapse at 2 x 40, where the runs with it had no 503. Its trigger, timers that are 4 ms late, must first be measured on virtual machines with steal time.

## Wrong guesses

- **That a node can judge the shedding by its own throughput.** Its share moves with the other nodes' windows. In the simulation each node gave up in turn, and the p99 stayed at 764 ms.
- **A target from each node's earlier latency.** The nodes with higher targets took the whole disk. The earlier load now raises the minimum instead.
- **That the first samples count.** They belong to writes from before the shedding, and drove the limit to its minimum. On 4 cores that gave 1,677 to 2,233 actions/s instead of 3,200.
- **Measuring 2 x 40 with the generator on the same cores.** It lagged by 1.6 to 5.3 s while the servers answered in 140 ms, so that queue was mostly in the generator.

## Not done

- The first refusal still needs a second or two of a growing queue, and longer in a mild overload. The actions of that time are as slow as before.
- A load that the cores sustain at a high latency gets no refusal.
- `bulkWindow` only sets the limit of a `Limiter`, from a signal of its own. It and the semaphores of `blob` remain.

## A higher cost per request in large sites

This shares the minimum window by the count of requests, and needs no timer. 5,000 actions/s of 4 KiB at 2 x 40 nodes on 24 cores, two runs of 6 s each.
Actions count by their intended start, which overstates the throughput of a run with a long queue.

| Factor on the cost of a request | Actions/s | p99, s | Answers of 503 |
| --- | --- | --- | --- |
| **1** | 1,180; 4,935 | 11.6; 6.9 | 6,908; 44 |
| 13 | 4,460; 4,937 | 8.2; 6.2 | 588; 30 |
| 40 | 1,886; 1,646 | 2.2; 2.8 | 0; 0 |

It is not adopted. The factor 40 ends the 503, but misses both targets, and refuses with fewer than the guaranteed 256 requests in flight.
