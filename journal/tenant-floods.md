# One tenant's flood (Z9)

## Problem

A model that tested `04f48ff` found that 64 readers of the feed let 10 of another tenant's 786 actions succeed. Lists, downloads and large uploads raised its p99
from 57 ms to between 0.9 and 2.2 s. No reader got 429. The [windows](admission.md) could not help:

- A page or a download cost 4 KiB of a window of at least 5 MiB, whatever its size.
- A page counted by its shards and not by its rows, and for at most 42 ms, so ten pages of 1,000 rows ran at once at each node.
- The isolation rule took at most a fifth of the heavy tenant's throughput, and only after a queue had formed.

## Design

| Question | Rejected, by reasoning | Chosen |
| --- | --- | --- |
| Control | A smaller window. It cannot go below one request per node, which keeps the leaders or the disks busy. | A token bucket per tenant for rows, downloaded bytes and uploaded bytes. `x/time/rate` has no call that adds tokens, which refunds and steps need. |
| When | Always. A lone export would then run at the floor on an idle cluster. | From the first slow step of a tenant that does not flood. Each slow step halves the rate, and 200 fast ones double it, so 0.5% are slow at the equilibrium. |
| Slow | A fixed latency. The healthy p99 is 67 ms on one machine and about 200 ms on VMs. | 1.2 times a running p99 from the times without a flood. |
| Who floods | The heaviest tenant. A slow machine would then throttle the largest customer's signing. | Whoever exceeds an allowance that grows with its own creates and actions. |
| Pages in progress | A permit per call until its reply. Lists wait for the other site, so 256 shards would take 11 round trips. | A page holds a permit for its rows until it ends, or for 250 ms. Its calls still start at 24 per 2 ms or faster. |

Pages, their calls and the rows of bulk sends now use `admission.Limiter`, which replaced package `fairqueue`. `bulkWindow`, the two pacers of `shard` and the semaphores of `blob` remain.

## Measurements

`DURATION=4 scripts/measure-flood ./serafin "./serafin dev" idle feed:64 list:64 download:256 upload:16:8388608` on an idle machine with 32 cores: 2 x 3 nodes,
300 actions/s of 4 KiB, three alternating runs. No action failed or was `single_site` in either version, so this load is milder than the tester's.
The throttle and the page permits were measured only together.

| Flood | Signers' p99 before, ms | After | Flood's requests/s before | After | 429 answers after |
| --- | --- | --- | --- | --- | --- |
| None | 67, 67, 69 | 67, 68, 67 | | | |
| 64 feed readers, 1,000 rows | 444, 556, 636 | 86, 88, 78 | 578, 517, 463 | 169, 190, 233 | 44, 0, 0 |
| 64 list readers, 1,000 rows | 149, 191, 186 | 82, 82, 83 | 368, 348, 312 | 83, 55, 79 | 335, 613, 167 |
| 256 downloaders, 400 KB | 183, 217, 254 | 69, 70, 69 | 25,610, 22,830, 20,065 | 1,347, 1,266, 1,904 | 109, 57, 846 |
| 16 uploaders, 8 MiB | 111, 113, 107 | 70, 74, 70 | 31, 25, 27 | 11, 8, 8 | 0 |

The p99 stays within 1.3 times the idle one. Equal feed reads share one read, and 16 uploaders over six nodes queue for less than 1 s, so those floods wait instead of getting 429.

## Corrections

An [independent check](independent-check-of-version-5.md#throttling-of-tenants) found two defects.

**IC4: 503 instead of 429.** An upload waited up to 1 s for its rate and then up to 3 s for a permit, which exceeds its timeout of 3.8 s. The 3 s now include the request's earlier waits.
`TestInjectedFloodIsRefusedAndPassesTheChecks` failed 4 of 30 runs before, and none of 60 after.

**IC5: empty pages counted as a flood.** A page is charged its `limit` until it ends, so five concurrent lists with `limit=1000` marked their tenant as flooding, even if all were empty.
That tenant got needless 429 answers, and its slow steps no longer throttled a real flood. The mark now also needs rows that were read, worth half of a second's allowance.
A charge after the page was rejected by reasoning: a burst would be admitted whole, and its debt would block the tenant for many seconds. The cost of the fix is that the first burst of a
real flood is not throttled. A page that is refused a permit now also gets its charge back.

| 429 answers for the tenant's rate, in 6 s | Before | After |
| --- | --- | --- |
| For 64 list readers, beside a signer that sends six empty lists to each node every 2 s | 0, 0, 0 | 2,457, 2,302, 2,211 |
| For 30 concurrent empty lists a second, while delayed nodes slow another tenant | 36 | 0 |

## Costs and limits

- The flood loses 50 to 95% of its throughput. The signers' p99 beside downloads suggests that the floor is lower than it need be.
- The window starts 1 s after the flood, so its onset is not in the figures.
- A node that serves no other tenant does not throttle. Only its two pages in progress bound what it asks of the leaders.
- Each flooding tenant has its own floor, so many at once can still saturate a cluster. Neither case was measured.
