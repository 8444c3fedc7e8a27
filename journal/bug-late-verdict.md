# K37: silences over 4 s, and a verdict after 10 s

**Found by** random fault runs, and by a model's reading of [failure-detection.md](failure-detection.md).

**Fixed: the verdict.** If a majority of a site failed one by one, and its last nodes were nobody's partner, the verdict waited for a sweep that ran every 10 s.
It now runs every 2 s. `TestVerdictNeedsOnlyMostOfPeerSiteToFail` demands 4 s of simulated time, and failed in two seeds before.
**Cost:** while a node of the other site is unreachable, each node that knows it probes that site five times as often. This was not measured.

**Not reproduced: the silences.** Seeds 1700000 to 1700005 ran for 60 s each at `--rate 40`, at a load average of 280 to 700 on 32 cores, and `no_hang` found nothing.
The faults of a seed have changed since, and the 4.3 s were [probably a documented exception](random-fault-check.md). But `no_hang` skips the times in which the recorder itself
stalls, and other runs on that machine did abandon uploads after 6 s. No timer can answer in a process that is not scheduled, so that limit stays.

**Open: silences on saturated cores.** With a cluster on four shared cores, at over three times their capacity, reads took up to 12 s, which includes up to 6 s of the generator's lag.
A request's timer starts when the node reads it. `TestSchedulingDelayCountsTowardsRequestTimeout` shows that with a pause of 1.5 s, and is expected to fail.
The kernel's arrival time could backdate the timer. That was not tried: it cannot cover a node that is not scheduled when the timer is due, and it would turn late successes into 503.

**Unchanged:** the withdrawal of a verdict can take 2.6 s in the simulation of a network that never ends a dial.
