# K37: silences over 4 s, and a verdict after 10 s

**Found by** random fault runs, and by a model's reading of [failure-detection.md](../failure-detection.md).

**Fixed: the verdict.** If a majority of a site failed one by one, and its last nodes were nobody's partner, the verdict waited for a sweep that ran every 10 s.
It now runs every 2 s. `TestVerdictNeedsOnlyMostOfPeerSiteToFail` demands 4 s of simulated time, and failed in two seeds before.
**Cost:** while a node of the other site is unreachable, each node that knows it probes that site five times as often. This was not measured.

**Not reproduced: the silences.** Seeds 1700000 to 1700005 ran for 60 s each at `--rate 40`, at a load average of 280 to 700 on 32 cores, and `no_hang` found nothing.
The faults of a seed have changed since, and the 4.3 s were [probably a documented exception](../random-fault-check.md). But `no_hang` skips the times in which the recorder itself
stalls, and other runs on that machine did abandon uploads after 6 s. No timer can answer in a process that is not scheduled, so that limit stays.

**Fixed: the wait before a node reads a request.** A request's timer started when the node read it. It now starts at the kernel's arrival time, but leaves the request at least 1 s.
A request that has waited for the whole timeout, as in a pause, keeps all of it, since a 503 would be late too. `TestWaitInSocketCountsTowardsRequestTimeout` fails without the fix.
The earlier test on processes, with a pause of 1.5 s before the read, passed with the first version of the fix. It allowed only 450 ms for stalls, so it was replaced.

With a cluster on two shared cores and 3,000 actions/s offered, a separate client timed single creates. The builds ran alternately, the second with that first version.

| Build | Creates | 503 | Over 4 s | Longest |
| --- | --- | --- | --- | --- |
| Without the fix | 639, 481 | 5, 92 | 2, 6 | 4.06 s, 4.42 s |
| With it | 558, 595 | 37, 13 | 2, 0 | 4.21 s, 3.84 s |

The other load on those cores varied more than the builds differ. None of the four runs had a verdict.
**Cost:** one `getsockopt` per request, not measured. A request that a stalled node would have answered late can get 503.

**Fixed: a node on saturated cores.** It [times requests out earlier](overload-silences-requests.md) by its recent scheduling delay.

**Open: a first stall when the timer is due.** No timer can answer then, and nothing announces it. `TestSchedulingDelayAtRequestTimeoutCausesNoLongSilence` shows that with a pause, and is expected to fail.
The arrival time is also that of the connection's last data, so it misses a TLS handshake, and the wait of an HTTP/2 request that others have followed.

**Unchanged:** the withdrawal of a verdict can take 2.6 s in the simulation of a network that never ends a dial.
