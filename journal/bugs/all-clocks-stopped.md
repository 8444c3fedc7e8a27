# Stale reads after a suspension that stops every clock (U4, the gap in K18)

**Found by** a model, during the [fix of K18](../clocks.md#leases).

**Symptom.** Site a is paused with all three clocks, and site b takes over and seals. After a resumes, 24 of 24 reads there return the earlier version.

**Cause.** Neither the leader's lease nor the peer's had expired by any clock of its holder. The resumed site has the memory, clocks and messages that it had at the
pause, when the same answer was right. Only a message that follows the request can tell.

**Fix.** Evidence counts only if it was requested after the request arrived. Counters decide that order, not times.

- The leader lease is gone. A `ReadIndex` confirms each batch of reads, also for the feed, file references, cleanup and the proof of a takeover. A write's commit confirms it.
- A read, list, rejection, `cursor=now` or lost cursor needs a lease from a later probe. Terminal, private and granted envelopes need no probe, nor do the later pages of a large record.
- Up to four probes overlap. With one, a read would wait for up to two round trips.
- A leader is confirmed before it forwards a request, so from cluster version 3 the home can reject it without a probe back.
- A create is still appended at once under an unexpired lease. The peer's confirmation decides on it, which took [a new rule](create-after-suspension.md).
- Followers and the issuing site still wait for expiry, because a released program relies on that during a rolling upgrade.

**What failed.** Making `disable_peer_lease` the default was not enough, by reading: it gave creates two round trips, each page of a large record one, and a lost cursor 503 instead of 400. With
`disable_leader_lease` no mirror reported its takeover. The first version also made the home probe for a forwarded rejection, which `TestFormerLeaderAwaitsTheRejectionOfAForwardedAction` showed.

**Tests.** `TestLeasesDoNotSurviveASuspensionOfAllClocks`, which failed before the fix. `TestAnswerWaitsForAProbeThatFollowsItsRequest`, `TestConfirmationNeedsAFollowerAfterEachCall`,
`TestConcurrentReadsShareAProbeAndAwaitNoEarlierOne`. Half of the simulation's pauses now stop the clock.

**Cost.** One round trip between the sites for a list, and for a read of an open envelope. Such a read also waits for an election at the other site.
`serafin bench --rate 300` for 6 s, with a 30 ms round trip, in alternate runs. The load average was 90 to 260 on 32 cores, so only the change in reads exceeds the noise.

| In ms | Before | After |
| --- | --- | --- |
| Read, p50 | 10, 14, 7 | 46, 51, 44 |
| Read, p99 | 82, 88, 36 | 103, 164, 115 |
| Create at the slower site, p50 | 84, 100, 74 | 85, 106, 81 |
| Signature at the slower site, p50 | 91, 105, 76 | 84, 108, 88 |
| Server CPU per action | 7.5, 7.1, 7.1 | 7.4, 7.6, 7.0 |

## Other uses of elapsed time

These were found by a search for lifetimes, and judged by reading. Only the last was changed.

| Use | With stopped clocks |
| --- | --- |
| The grace period of files, verdicts, the wait for issued leases | Only longer. |
| The cache of pins at this site, 1 s | Each entry has its cleanup epoch. |
| The caches of files at the peer, 1 s and 10 s | A stale entry skips a push. The peer's gate then fetches the file. |
| A file's last check, 1 min; an empty group's survey of quarantined replicas, 2 s | They can miss a change of a disk during the pause, as they do within that time without a pause. |
| The authority of `site recover`, 3 s | It outlasts a command that ends during the pause, by up to 3 s of running time. |
| The agreed time of day, renewed every 5 s | It is behind until the next round: [LE2](time-after-suspension.md). |
