# A short stall gave `single_site` (K14, X2, X10)

**Found by** `TestOverloadGivesNoSingleSiteAnswer`, which failed 1 run in 79 on 2 cores ([starvation.md](../starvation.md)).

**Cause.** A vote against the peer site needed only 0.6 s of silence, unless shorter stalls had come first. After a start, the
first reply of any peer node ended the grace period of 5 s, although most of that site might still be starting.

**Fix.** A vote needs 1 s of silence, and 2 s while the witness hears the peer site. The witness says so in a new field of its
heartbeat reply; that of an older witness reads as false. Starvation still extends the silence to at most 2.4 s. The grace period ends once
most peer nodes have answered. A file transfer waits 3 s instead of 1.5 s for a silent site, so that it outlasts the verdict.

**Tests.** `TestFirstStallOfPeerSiteGivesNoVerdict`, `TestStallOfSiteThatWitnessHearsGivesNoVerdict` and
`TestStaggeredStartOfPeerSiteGivesNoVerdict` fail without the fix. On processes, an action got `two_site` through a pause of
the other site for 0.9 s and through a cut of 1.5 s, and the handoff tests passed. The rate of 1 in 79 was not measured again.

**Cost.** In the simulation, the verdict on a dead or fenced site comes 0.4 s later, after 1.15 to 1.43 s. After a link cut it comes 1.4 s later, within 2.43 s.
Requests wait for that time. In one run each on processes, an action waited 1.28 s after a site was killed, and 2.68 s after a cut.

**What remains.** A longer stall still gives `single_site`. No timeout can tell it from a dead site or a cut link, for which the store must go on alone.
A silence of 1.2 s was tried first: its verdict took 1.59 s, beyond the goal of 1.5 s for a handoff.
