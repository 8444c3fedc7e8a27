# Messages per action, and periodic work

## Problem

With 2 x 40 nodes on one machine nearly every message wakes a thread, so the CPU time of an action follows its messages. Nothing counted them.
`/metrics` now does, and `scripts/measure-traffic` prints the counts of a local cluster.

## Changes

| Change | Before | After |
| --- | --- | --- |
| [Standby followers](standby-followers.md) | 42.5 writes to Raft connections per action | 26.3 |
| The probe of a read replaces the next renewal of the lease | 1.25 probes per action, of six messages each | 0.90 |
| Admission probes a link without a queue once per interval | 160 messages per second and node | 40 |

While the last probe met no queue and the link has no limit, its result stands in for three of four probes. Without that repetition, periods with a queue would
have four times the weight in the medians. A probe that is 7.5 ms late, answered or not, restores the full rate. A new queue is seen up to 100 ms later than before.
