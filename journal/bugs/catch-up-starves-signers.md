# GT10: a site's return makes signers wait for 8 s

**Found by** an independent tester of load and limits, a model.

**Symptom.** After an outage of 20 s, with 30 actions/s of 400 KB on a link of 100 Mbit/s, requests waited up to 7.8 s, against 0.3 s before it.

**Cause.** That of [SR1](../return-at-peak.md), which has two parts. The lasting one was [JF6](backlog-saturates-returning-site.md), and is fixed.
The other is a burst in the first seconds. The gate fetches the files of the steps that were in flight at the outage, and each open envelope needs its earlier files for its next `two_site` receipt.
In the tester's script the returning site received about 8 MB of fetches and, by an estimate from its counters, 11 MB of pushes in 2.5 s, while live traffic left 5 MB/s. The paced backlog took under 1 MB.

A build that logged each push, each fetch and the limiters showed what made that burst last for 10 s:

| Cause | Fix |
| --- | --- |
| An express copy and the push of its files began together. Site b waited 150 ms for the queued push, and then fetched the file: 19 of 45 pushed files crossed twice. | Owed files of over 64 KiB cross before the express copy, as they do before the append of an attached shard. The copy waits [at most 1 s](signature-waits-for-stalled-push.md). |
| A request kept its link permit while its step waited for another node's pushes. A node's limit was one file, so its uploads stopped for up to 0.8 s. | The permit ends when the other site has the request's files. |
| The uploads' queue grew behind the pushes, which counted as overload for 10 s. Each 429 cost 1 to 2 s, and the repeats got 429 again. | A queue is no sign of overload for its first 5 s while pushes amount to a fifth of the uploads. A wait of 2 s still gives 429. |
| While uploads queued, a node pushed one file at a time. So a signature waited for its upload, and then 2 s for its pushes. | During such a burst, pushes keep their own window. |

Longest wait after the return in s, on processes that shared four cores with other work. The runs with a star had an outage of 12 or 15 s.

| Build | Wait | 429 |
| --- | --- | --- |
| Before | 7.5, 7.2 | On all three nodes |
| The second fix | 7.7* | On all three nodes |
| The first three | 3.4*, 3.5*, 2.7*, 6.2* | In the last run |
| All four | 1.9, 1.9 | None |
| All four, at a load average of 400: alone; three clusters at once | 2.7; 3.0, 4.1, 12.3 | In the last two runs |

**Tests.** `TestExpressCopyFollowsThePushOfLargeFiles`, `TestLinkPermitEndsWhenThePeerHasTheFilesOfItsRequest` and `TestQueueThatGrowsBehindABurstOfPushesIsNoOverload`.

**Cost.** While its shard is detached, an envelope's first step with large owed files takes a round trip more. An overload that begins during a burst of pushes is refused early only after 5 s. Not measured on separate machines.

**Open.** The files that signers need still take about 2 s to cross, if live files take half of the link. Once an upload has queued for 2 s it gets 429, and in the slowest run the refusals went on for seconds.
Delaying the gate's fetches for the steps in flight at the outage showed no gain: 2.5 s against 2.0, one run each.

**Failed attempts.** In virtual time, with three runs each:

| Attempt | Longest wait |
| --- | --- |
| JF6's rules alone | 1.3 to 2.2 s in 10 of 12 runs; the other two passed |
| The fetches of a node write at most 1 MiB at a time | 1.0 to 1.8 s |
| Also, the gate takes the files of a detached peer at the backlog's pace | 1.0 to 1.3 s. It delays the `Resync`, and so the returning site's own clients. |

On processes, a node that refused nothing early for 6 s after the return was tried too, since each 429 adds `Retry-After` to a wait. With one core per cluster, the longest waits were 5.0 and 11.5 s, against 7.2 to 14.1 s.
A variant without any early refusal on the link had 2.6 and 5.7 s. None met the script's 2 s, and the runs vary too much to show a gain, so neither was kept.

The pushes cannot yield, because the only alternative is a `single_site` receipt.

**Test of what stays open**, allowed to fail. `TestCatchUpDoesNotStarveLiveRequests` caps the returning site's network in virtual time, and allows 0.5 s beyond the usual wait.

The runs above precede the bound of 1 s on the wait for a push (PU3).

## A return at the peak was worse than in release 0.3

**Symptom.** At 2 x 40 machines and the peak rate of large files, [the longest wait](../time-at-full-size.md#with-the-second-round-trip) was 25 to 32 s, against 13 s in release 0.3. Only the surviving site answered 429, for `processing`.

**Cause.** Two fixes together. Since [GE6](rebuilt-site-is-ready-without-files.md) the returning site is not ready until it has its files, so the other keeps all clients. And the freshness and outside rounds almost double the time of a write.
On busy machines that time is above the target of the [admission control](../admission.md) without any queue, so the window stays at its minimum of 5 MiB. At 300 ms it passes 17 MB/s, and the peak is 18 MB/s for each node of one site.
The queue grew, which counted as overload, and the Go client waits up to 2, 4 and 8 s after successive 429s.

**Fix.**

1. A node's minimum window is 10 MiB while its site serves the clients of both. That lasts from the loss of the other site until none of its nodes has reported for 10 s that it is not ready. A node asks one of them each second meanwhile.
2. A queue behind a burst of pushes is no sign of overload for `processing` either, as for the link. A step holds its permit while it waits for pushes.

**Measurements** in virtual time, where work costs no CPU. `serafin bench` sent 75 actions/s of 400 KB to a1 and b1 of 2 x 3 nodes, which is the share of two nodes of 2 x 40. Site a had `delay a a 12ms` and 1,000 Mbit/s per node.
With those 12 ms at both sites, a healthy action takes 200 ms, and 105 ms in release 0.3, as on the busy machines. Cells are the longest wait of each run in s; a star marks a run with 429 at a1.

| Build | Site b: 24 ms, 500 Mbit/s; outage of 14 s | Site b: 12 ms, 280 Mbit/s; outage of 8 s |
| --- | --- | --- |
| Release 0.3 | 1.5, 1.3 | 17.7*, 11.7* |
| Before | 13.1*, 11.0* | 14.5*, 13.7* |
| Before, without the rule of GE6 | 1.4 | |
| The first fix | 1.3, 1.3 | 11.0*, 12.3*, 3.5*, 2.8, 6.3*, 6.5* |
| **Both fixes** | 1.0, 0.9 | 2.6, 2.9, 3.2, 3.1, 2.6, 2.6 |

**Not measured on separate machines.** There the surviving site's cores may be a limit too. Six processes on four cores did not show the bug at this rate.

**Tests.** `TestSiteAdmitsTheLoadOfBothWhileTheOtherCatchesUp`, `TestMinimumProcessingLimitIsDoubledUntilTheOtherSiteIsReady` and `TestProcessingQueueThatGrowsBehindABurstOfPushesIsNoOverload`.

**Cost.** A real overload of the surviving site admits a longer queue: with 350 Mbit/s at site a, the median was 3.1 s against 2.2 s, in one run each. Live requests leave the backlog less of a full network, so it can end later.

**Rejected on paper.** A minimum of 10 MiB at all times doubles the queue of [every overload](../minimum-window.md). Without the rule of GE6, a load balancer sends reads to a site that cannot serve them.
