# Load shedding

## Problem

At twice its capacity the cluster sent no 429 (see `real-machines.md`). The fixed limit of 8,192 requests per node is sized for a
failover, and holds many seconds of work on a small machine, so waits grew until they ended in 503.

## Design

A lower fixed limit would refuse requests during every failover. So the limit applies only to a standing queue: three windows of
0.5 s in which over 90% of the successful small writes took more than 500 ms, while the requests in flight did not fall. A stall
completes nothing, the backlog after it shrinks, and requests for an unreachable home fail and are not sampled. The limit is the
completion rate times a target latency. `docs/api.md` has the full rule.

The signal is the 10th percentile, not the minimum: a trace of one overloaded node had windows with 2 to 13 fast writes out of about 400.

## Measurements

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

## Leadership on a slow disk

A node with a slow disk got its leaderships back 3 s after each handover. Now the interval between two returns of a group to the
same node doubles from 3 s to 3 min, and resets when no return was needed within 20 s of an interval's end. The rule uses only the
times of the transfers, because the maintenance loop polls and can miss a short loss of leadership. Only unit tests cover it; it was
not measured on a slow disk.
