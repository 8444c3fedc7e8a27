# Load shedding

## Problem

At twice its capacity the cluster sent no 429 (see `real-machines.md`). The fixed limit of 8,192 requests per node is sized for a
failover, and holds many seconds of work on a small machine, so waits grew until they ended in 503.

## First design

A lower fixed limit would refuse requests during every failover. So the limit applies only to a standing queue: three windows of
0.5 s in which over 90% of the successful small writes took more than 500 ms, while the requests in flight did not fall. A stall
completes nothing, the backlog after it shrinks, and requests for an unreachable home fail and are not sampled. The limit is the
completion rate times a target latency.

The signal is the 10th percentile, not the minimum: a trace of one overloaded node had windows with 2 to 13 fast writes out of about 400.

### Measurements

Six nodes, the witness and the proxy ran on 4 cores, and the generator on 8 others. The machine was shared with builds and tests
(load average 25 to 74 on 32 cores), so identical runs differ by 30%. Capacity is 3,000 to 4,000 actions/s.

```sh
taskset -c 24-27 serafin dev --dir DIR --base-port 0
taskset -c 16-23 serafin bench --cluster DIR/cluster.json --duration 7s --rate RATE [--retries]
```

Goodput is the rate of 2xx answers to creates and actions in `serafin_http_requests_total`, from second 5 to 9.7. The generator's
own rate was misleading: it counts by intended start, and showed 7,300 per second for actions that finished up to 18 s later. p99 covers
acknowledged actions from their intended start, so it includes the envelope's earlier actions and all retries. Each value is one
run. No answer was wrong.

| Load | Target latency | Goodput per second | p99 in seconds | 503 answers, of the actions |
| --- | --- | --- | --- | --- |
| 3,000 | no shedding | 2,810 | 2.1 | 0 |
| 3,000 | 0.5 s | 2,944, no 429 | 2.0 | 0 |
| 4,000 | no shedding | 3,105; 4,033; 3,810 | 4.3; 3.2; 1.4 | 0 |
| 4,000 | 0.5 s | 3,189; 3,377; 4,040 | 4.2; 3.8; 0.6 | 0, and 28; 325; 0 got 429 |
| 8,000 | no shedding | 3,842; 4,215; 4,544 | 15.3; 14.5; 11.2 | 1,916; 2,480; 439 |
| 8,000 | 0.5 s | 3,962; 3,364; 4,177 | 4.5; 4.8; 5.0 | 0 |
| 8,000 | 0.75 s | 3,898 | 6.9 | 346 |
| 8,000 | **1 s** | 3,886 | 8.2 | 237 |

With `--retries` at 8,000 every action is acknowledged in the end, so p99 only reflects the goodput.

| Target latency | Client's backoff after 429 | Goodput per second | 429 per second, writes only | p99 in seconds |
| --- | --- | --- | --- | --- |
| no shedding | | 4,695; 4,005; 3,463; 3,799; 4,153; 4,389 | 0 | 12 to 20 |
| 0.5 s | from 20 ms | 2,383; 4,193; 2,527; 3,211; 1,521; 2,128; 2,077 | 6,700 to 8,800 | 15 to 30; one run had not ended after 40 s |
| 0.5 s | up to `Retry-After` at once | 3,447; 3,334; 3,568 | about 2,500 | 18 to 20 |
| 0.75 s | from 20 ms | 3,252 | 6,203 | 18 |
| **1 s** | from 20 ms | 3,886; 3,694 | 1,678; 2,024 | 18 |
| 1 s | up to `Retry-After` at once | 3,658 | 388 | 16 |

The first guess, 0.5 s, removed every 503 without retries, but kept only 63% of the goodput with the Go client's retries. The
probable cause is a feedback loop: refusals take CPU, which lowers the completion rate, the limit and the size of batches. 1 s keeps
about 93% in both modes, from three runs, and was chosen. Its price is that about 1% of the admitted actions still end in 503. With
retries, the generator's limit of 8,192 requests in flight is close to the nodes' combined limit at 1 s, which flatters that row.
Delaying the 429, which would slow down any client, was not tried.

### Faults

8 cores, 3,000 actions/s, no retries, one run each. They used the target of 0.5 s; detection does not depend on it. None had a 429.

| Condition | Longest wait | Failed actions |
| --- | --- | --- |
| Site b killed, load at a | 1.1 s | 0 |
| Node a2 paused, load at b | 0.76 s | 0 |
| Link cut for 3 s | 2.9 s | 2,104, all `home_unreachable` |
| Round trip of 300 ms | 1.7 s | 0 |

## Second design

The first design left a p99 of 8 s at twice the capacity. `docs/api.md` has the rule that replaced it.

| Cause | Change |
| --- | --- |
| The target of 1 s was the mean of all requests. Reads are 60% of them and much faster, so writes waited longer. | The target is the mean latency of writes. |
| Detection took about 2.5 s, in which the queue grew by as much. | Windows of 0.25 s and a threshold of 400 ms. To stay safe in a failover, the wait must be growing too, and 2 s after a stall are ignored. |
| Refusals hit all steps alike, so work went into envelopes that could not finish. | Creates get two thirds of the limit. One refusal then removes about ten requests. |
| The Go client retried after 20 ms. | It waits for 1 to 2 times `Retry-After`, and up to 8 times later. |

Same setup on 4 cores, with 4 s of warm-up and 5 s of load. The machine was shared (load average 50 to 65) and capacity varied
between 3,500 and 6,000 actions/s, so the runs alternated. "Action" is the server's latency for one action request, and p99 is the
generator's, which includes up to three earlier steps of the envelope. The changes were measured together, except the target.

| Rule | Load | Goodput per second | 429 per second | Action: mean; share over 2 s | p99 in seconds | 503 |
| --- | --- | --- | --- | --- | --- | --- |
| No shedding, just over capacity | 5,000 | 4,141; 4,145; 3,780 | 0 | 0.8 to 0.9 s; up to 0.4% | 4.4; 4.1; 5.5 | 0 |
| First design | 8,000; 9,000 | 4,914; 4,833 | 128; 181 | 1.2 to 1.3 s; 3.9% in the second | 9.9; not finished after 18 s | 0 |
| **Target 0.75 s** | 9,000 | 5,583; 4,243; 4,217 | 900 to 1,040 | 0.7 to 0.8 s; up to 0.1% | 4.1; 3.8; 3.7 | 0 |
| First design, client retries | 9,000 | 3,852 | 3,765 | 0.93 s; 9.2% | | 163 |
| **Target 0.75 s, client retries** | 9,000 | 4,277; 4,227 | 1,872; 2,042 | 0.7 s; up to 0.1% | | 0 |
| Target 0.5 s, earlier build | 9,000 | 3,573; 3,625 | 1,100 to 1,150 | 0.54 to 0.58 s | 2.6; 2.8 | 0 |
| Target 1 s, earlier build and this one | 9,000 | 4,212; 3,239 | 1,130 to 1,320 | 0.9 to 1.0 s; 2.1% in the second | 5.4; 5.8 | 0 |

In a slower period an earlier build gave 3,542 and 3,545 without shedding, and 3,294 and 3,688 with the target of 0.75 s. So shedding
keeps the goodput of a cluster that is just saturated, 93% in the worst pair. A queue of many seconds gives larger batches and about
15% more, which is the price of the bound. With eight processes on four cores even 4,000 actions/s wait 0.3 to 0.4 s, so 0.5 s was
too tight here. A lower target may suit machines with cores of their own; that was not measured.

Two mistakes:

- The first limit came from the completion rate of one window. One with 10 completions set it to a third of the right value. Now
  the limit starts at the number of requests in flight.
- Detection at 400 ms refused 448 requests in a run at 3,500 actions/s whose mean latency was 0.59 s, below the target. Now the mean
  must also reach the target. After that change 3,500 gave no 429, and 10,000 gave a goodput of 6,105 with a p99 of 3.6 s, against
  4,100 without shedding at 5,500. The table is from before it.

At 3,000 actions/s on the 4 cores, about 70% of capacity, killing site b and pausing node a2 caused no 429 and no failed action, in
one run each. `TestSimulatedQueue` covers stalls of 0.6 to 2 s at 90% of capacity.

## Leadership on a slow disk

A node with a slow disk got its leaderships back 3 s after each handover. Now the interval between two returns of a group to the
same node doubles from 3 s to 3 min, and resets when no return was needed within 20 s of an interval's end. The rule uses only the
times of the transfers, because the maintenance loop polls and can miss a short loss of leadership. Only unit tests cover it; it was
not measured on a slow disk.
