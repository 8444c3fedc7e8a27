# The tail of an overloaded machine

## Problem and causes

The windows of `admission.md` left an admitted p99 above 1 s past the limit of the processors. `Server-Timing` and the admission gauges showed why.

| Observation | Cause | Change |
| --- | --- | --- |
| A node queued 60 MB before its first 429, and took 3 s to drain that (busy machine) | Only arrivals were refused, and the later steps of admitted envelopes refilled the queue | During overload, the heaviest tenants' waiters get 429 after 120 ms |
| The queue stopped growing at a wait of 2 s | It had to grow by half, and was already large when the window began | Growth by 400 ms of work suffices |
| After both changes, some runs still had admission waits of 700 to 850 ms | Probably a node whose queue stopped growing once the others refused | A node with a standing queue asks its neighbours whether they refuse |
| At 4 KiB, 8,000/s on 6 cores got 429 in most runs | The window sat at its minimum of 640 requests, which probably limits batching | 1,280 requests until an overload is detected |

## Measurements

`scripts/measure-overload` on an idle machine: three alternating runs of 4 s after 2 to 7 s of warm-up, two clusters at a time on separate cores,
400 KB on 10 cores and 4 KiB on 6, data on tmpfs unless noted. The host took CPU from the first run of each series. Cells are actions/s; p99 of all actions in ms.

| Offered | Before | With the first two changes |
| --- | --- | --- |
| 2,400/s of 400 KB | 627, 1,264, 1,292; 1,816, 1,100, 1,920 | 1,113, 1,442, 1,462; 641, 399, 349 |
| The same on disk | 458, 1,098, 1,238; 4,386, 1,318, 1,126 | 1,220, 1,314, 1,239; 337, 494, 1,261 |
| Another tenant's 100/s, p99 | 358, 131, 212 | 368, 199, 129 |
| 8,000/s of 4 KiB, refusals | 3,040, 334, 2,475 | 894, 0, 0 |
| 11,000/s | 3,999, 6,174, 5,966; 3,043, 2,447, 2,703 | 6,580, 6,867, 7,249; 1,628, 1,790, 1,381 |
| 22,000/s | 4,612, 7,298, 7,406; 2,953, 1,564, 1,672 | 7,027, 8,042, 7,273; 1,735, 1,378, 1,595 |

The second design (`791bba2`) has two minimum windows, 1,280 small requests before an overload and 256 during it, and asks the neighbours.

| Offered | With the first two changes | Second design |
| --- | --- | --- |
| 2,400/s of 400 KB on disk | 604, 1,313, 1,295; 1,259, 585, 579 | 1,076, 1,271, 1,308; 416, 438, 626 |
| Another tenant's 100/s, p99 | 205, 454, 465 | 319, 450, 392 |
| 6,500/s of 4 KiB | no refusal; no wait in the slowest 1% | the same |
| 8,000/s: refusals; admission wait of the slowest 1% | 3,052, 294, 0; 304, 378, 210 | none; 6, 0, 0 |
| 16,000/s | 5,287, 6,822, 7,419; 2,361, 1,662, 1,415 | 5,507, 6,161, 6,592; 694, 598, 517 |

The wide window stays. The narrow one cost a tenth of the throughput without reaching 300 ms, so an overload has 640 requests again.
That combination was not measured as a whole.

## What remains

The admitted p99 misses 300 ms, and the other tenant's misses 1.5 times its healthy one. With 400 KB files the slowest 1% now wait 33 to 139 ms
for admission and 129 to 363 ms for local copies. The other tenant's slowest 1% wait 0 and 174 to 298 ms. Why local copies stall, also on tmpfs, is not known.

On VMs at 1.4 times the link, admitted writes had a p99 of 3.9 s from 4 to 12 s after the onset. The link now refuses its backlog too, after 450 ms,
and asks the neighbours of its site. The effect there has not been measured.

## Wrong guesses

- **That granted cost identifies the heavy tenant.** A light tenant's backlog is served first, which briefly makes it the heaviest, and the simulation refused it. The offered cost decides now.
- **That isolation costs at most a fifth.** Above the latency target it lowered the window regardless of throughput, and a fifth can turn a load below the capacity into an overload.
  It now yields to throughput, and ends when the queue grows. Both were found by reading the rule, not by measurement.
