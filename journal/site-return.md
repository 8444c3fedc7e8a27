# Waits when a site goes silent and when it returns

**Problem.** On 05315de with 400 KB files on 2 x 40 machines, a silent site cost 2.5 s and its return 4.7 s, followed by 40 s with a p99 near 2 s.
On a slow link a return stopped signing for 6 to 12 s. At night a create took an extra round trip.

The causes come from `scripts/measure-outage` and a throwaway build that logged each wait of a slow operation, each dial and each push.
"Shared" figures are single runs on a 32-core machine with a load average of 30 to 200.

## The silent site

Locally it cost 0.8 s, with 11 nodes per site and 256 shards, and all takeovers ended within 0.2 s of the verdict. So my suspects, the witness and the number
of shards, were wrong. But 2.5 s is the verdict plus the longest extension for starvation (starvation.md). Every node counted the late replies of any
node, so a few stalling hosts delayed every vote. The detector's simulation, with 3 of 40 nodes stalling, took 2.455 s.

Stalls now extend the verdict only if the node itself or a third of a site has stalled. The same simulation takes under 1.13 s. A first version gave false
verdicts on a starved site, because the first late reply of a sweep raised the round trip and hid the others.

## Records

| Cause | Change |
| --- | --- |
| A shard attached with up to 1,024 entries left, and then shipped them unpaced. Both backlogs were below that limit in every shard. | It attaches when nothing is unsent. |
| The pacer reserved 1 KiB for a record of 40 KB. | It counts the bytes sent. |
| Each shard had its own window and its own floor. | The shards of a node take turns in one window. Entries up to the `Takeover` bypass it, since requests wait for them. |

| Longest wait at 100 actions/s (shared) | Before | These changes (5bb31f8) | With all later ones, at less load |
| --- | --- | --- | --- |
| 800 records of 40 KB at 50 Mbit/s, and 35,000 bulk rows on 40 shards at 20 Mbit/s | 7.1 and 8.0 s | 0.34 and 0.46 s | 0.16 and 0.13 s |

In the last runs the p99 until `in_sync` was 1.4 and 1.5 times its healthy value, and the catch-up took 12 and 11 s, against 9 to 11 s before.

## Connections

- A node's return reset all data connections to it, also those made a moment earlier, and then refused calls for 50 ms.
- The kernel repeats a lost SYN after 1 s. A dial now starts a parallel attempt every 200 ms. The local proxy loses no SYN, so only a unit test covers this.
- The first file avoided its partner for a failure from before the outage, and then waited for handshakes with another node. Pushes took up to 354 ms. Partners
  and record connections are now dialed when the node answers, before the verdict ends: up to 147 ms (shared).

The longest wait after a pause, on 2 x 11 nodes with 400 KB files, shows no gain (shared): 0.91 and 0.47 s before, and 0.61 s right after these changes. Two later runs with
all other work had 1.9 and 2.9 s, the second with 2.1 s before its fault. I did not separate the machine's load from a regression.

## Files

One run on 2 x 10 machines at 750 actions/s, with the changes above, had a longest wait of 1.44 s for the silence. The slow requests that were logged at the verdict
had waited at most 0.77 s; the client needs 0.75 s to leave a silent site, and then a new connection. The return still cost 3.6 s, and the p99 was 220 to 440 ms against 165.

- The longest waits were on one pair of leaders and ended together, 2.1 s after they began. That fits the gate's longest wait for a file in flight, for a file that nobody
  had sent. The wait is now at most 300 ms, and a home pushes old files as soon as it has attached, without waiting for a report that the peer owes some.
- The CPU throttle counted files, so its floor was 200 MB/s per node of 4 cores. Each 16 KiB now counts as a file.
- Those machines are limited by their network interfaces, which neither the CPU times nor the link's delay show. The throttle now also yields while the mean latency of
  live calls inside the site is 1.2 times its value before the backlog. A restarted node has no such value, and uses the lowest that it sees.

The first and the last change came after that run, and were not measured on those machines. The default pacer changed too; see file-backlog-pacing.md.

**Left.** Until its shard has attached, a create with a key at the returning site takes two round trips (record-backlog.md). It no longer sends a probe first.

## The first seconds on 2 x 40 machines

One run at 3,000 actions/s with 400 KB files cut site b from site a, the witness and the clients for 15 s. The longest wait was 2.0 s at the cut and 4.8 s
at the return, after which the p50 was 610 to 870 ms for 3 s. An action's wait includes that for the earlier actions of its envelope.

A node logs one slow request per second. These are their mean stages in ms, weighted by the suppressed lines, at site a / site b:

| Second after the return | Admission | Local copies | Commit | Gate | Confirmation |
| --- | --- | --- | --- | --- | --- |
| 2nd | 4 / 0 | 38 / 126 | 32 / 95 | 31 / 7 | 605 / 293 |
| 3rd | 125 / 65 | 38 / 157 | 34 / 103 | 42 / 16 | 347 / 103 |
| 4th | 186 / 123 | 72 / 119 | 28 / 53 | 56 / 55 | 269 / 249 |
| 5th | 68 / 22 | 54 / 122 | 47 / 74 | 81 / 15 | 152 / 119 |

- **The returning site is the slow one.** Clients were back before its verdict had ended, and their first downloads there took 270 to 620 ms. Site a's shards
  attached 1.2 to 5.6 s after the verdict's end.
- **Admission prolongs the burst.** Its waits began after the confirmations' peak, and reached 1.2 s. Six nodes logged refusals with 429, three for the link and three
  for processing. Each refusal costs the client 1 to 2 s.
- **The file backlog is no cause.** It had hardly begun: 200 of 28,000 files moved between the 4th and the 7th second.
- **Unexplained.** Confirmations of single pairs of leaders took 1.1 to 3.5 s, from the moment of the return. The logs do not divide that stage. Many fit the gate's wait of 1 s
  beyond its budget of fetches.
- **At the cut the time is in the client.** Site a's slow requests took 320 ms, 6 ms of it in admission. By the client's code, a node that answers at the start of a probe is silent only
  after the next one: 150 + 600 + 250 + 600 ms. Meanwhile such nodes receive all calls that prefer their site. The clients log nothing that would confirm this.

## Creates at night

With 256 shards at 20 actions/s a create took three round trips, not the reported two: one for the lapsed lease, and one in which a leader's first shipment asked
for the peer's position. The position is now taken from the last report.

Renewing all leases for ever had cost 3 cores on 80 idle nodes. Appending without a lease could duplicate a create that the peer acknowledged alone. So unused leases are renewed
every 500 ms, all at the same moment, while the node has had any use in the last 15 to 30 s.

| 2 x 10 nodes (shared) | p50 of a create | Of a signature | Cores |
| --- | --- | --- | --- |
| Before | 124 ms | 58 ms | 2.0 |
| Unused leases renewed | 77 ms | 46 ms | 2.4 |
| And the position from the report | 43 ms | 46 ms | 2.5 |

## The release's regression

`04f48ff` had a wait of 3.3 to 3.6 s at the return on one machine, against 0.4 s on `05315de`. On 2 x 10 machines at 500 actions/s of 400 KB, `66852cb`
had 4.4 s after a cut of 15 s, and then a p99 of 600 to 3,400 ms for 12 s, against a healthy 230 (one run).

`scripts/measure-outage` showed that the longest waits on one machine were all views of hot envelopes, and that they grew steadily until their shard attached.
The other causes come from the load generator in virtual time, with a throwaway build that logged each push, each fetch and each request over 140 ms.

| Cause | Change | Without it | With it |
| --- | --- | --- | --- |
| An envelope had [one express call in flight](bugs/express-copy-repeated.md). The oldest waiter sent the next, with only its own step. So an envelope got one step per round trip, and the hottest needed 72 per second. | The newest waiter sends for all. Calls of up to 16 KiB in all are pipelined. | 2,112 ms | 33 ms |
| A signature waited for the peer's check of its files before it sent the express copy, which alone pushes them. The peer waited 150 ms for files in flight, or 1 s beyond its budget of fetches. | The check and the copy start together. The receipt needs both. | 249 to 323 ms | 133 to 247 ms |
| The push window counted only pushes. It began at 256 KiB, one file, and grew only if a push took well under 250 ms. On a link without a limit, pushes queued for up to 360 ms. | It counts the delivered uploads too. | 433 ms; over 200 ms for 0.6 s | 412 ms; for 0.3 s |
| A node pushed at most 2 MiB, five files, at a time. | 8 MiB. | 510 ms; for 0.4 s | The same |

Each figure is the longest wait after the return in virtual time, with only that change removed. The first row is `TestBusyEnvelopeTakesOneRoundTripPerStepDuringCatchUp`, and the
second is six runs of `TestWaitsAreShortWhenSiteGoesSilentAndReturns/killed`. The last two are single runs at 150 actions/s of 400 KB with 4 ms per message inside a site, and
show little. Those limits matter where a push is slow: on the 2 x 10 machines the long waits were before the gate, on a few pairs of leaders.

**Wrong guesses.** I took the fetches after 150 ms for gates of entries from before the outage, and made those fetch at once also after the peer has attached
(b2d4b406). The waits were no longer without it, so it was removed; the fetches were the signatures'. The first virtual run did not show the
hot envelopes at all, because a small backlog attaches within 0.2 s there. Its two answers `file_not_found` came from the tests' short grace period.

Three alternating runs of `OUTAGE_SECONDS=5 scripts/measure-outage` at 3,000 actions/s of 4 KiB, on one machine with 32 cores. The kill and the cut ran side by side.
A star marks a run whose host was short of CPU. The p99 is the mean over the intervals of 100 ms in the 4 s after the repair, which overstates it; healthy, it was 77 to 107 ms without a star.
`979bdfc5` also has unrelated changes; `66852cb`, at 2,000 actions/s, was about as slow as `04f48ff`. No action failed, and all audits were clean.

| In ms | Fault | `04f48ff` | `979bdfc5` |
| --- | --- | --- | --- |
| Longest wait at the fault | Pause | 1,427, 1,501, 1,326* | 1,684*, 1,301, 1,259 |
| | Kill | 1,525, 1,508, 1,415* | 1,400*, 1,305, 1,260 |
| The same, of hot envelopes | Cut | 6,245, 6,225, 6,268* | 1,391*, 1,480, 1,324 |
| Longest wait at the return | Pause | 2,288, 3,526, 2,694* | 804*, 437, 367 |
| | Kill | 3,008, 3,544, 4,174* | 254*, 302, 264 |
| | Cut | 3,542, 3,534, 7,619* | 892*, 1,062, 958 |
| p99 after the return | Pause | 434, 2,095, 497* | 313*, 99, 102 |
| | Kill | 771, 1,246, 2,450* | 117*, 131, 114 |
| | Cut | 1,900, 1,396, 5,745* | 194*, 213, 174 |

**Left.** The goal of 0.5 s is missed after a cut in which clients reached both sites. Some envelopes need both sites there and wait for the whole cut, and their
later actions probably queue behind that retry; I did not confirm it. The p99 is 1.3, 1.5 and 2.2 to 2.5 times healthy, against a goal of 1.3. A step with owed files needs a round trip
for their push before its own, and a lookup before that if they exceed 256 KiB.
