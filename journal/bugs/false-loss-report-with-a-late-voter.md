# CK3: a false `steps_lost` after a restart beside an empty witness

**Found by** [eight fault runs on eight cores](../independent-check-of-the-speed-work.md#ck3-no-recovery-on-starved-cores), of which one reported `steps_lost`.

**Reproduction.** Four copies of that run on three cores all reported it, for 1 to 3 of 12 shards. Their audits found every acknowledged step and file at both sites, in 141,000 operations.
The seed truncates the witness's ledger and kills each site once. No node's disk has a fault.

**Cause.** After a cold start, a leader counts a voter that does not replicate yet as missing, like one with an empty disk. The proof by counters needs all voters,
so the group was confirmed by its peer instead. That rule reported a possible loss whenever the witness was empty, because the group might have had a grant. On idle cores the last voter
replicates before the peer answers. The report stays until an operator acknowledges it, and cleanup deletes no file meanwhile.

**Fix.** A group commits a grant before it uses it. So if every quorum includes a disk that provably has its last writes and that cannot be a restored machine's,
the group's own state shows every grant, and the witness's record is not needed. If fewer than a majority of the voters replicate, the leader waits for them: it could not commit its decision anyway.
The trust that results is the same as before; only the report differs. After a reboot or without anchor files there is no such proof, and the old rules apply.

| Option | Result |
| --- | --- |
| Wait 5 s for a voter whose node is up | Rejected on paper. Starved nodes also count as down for moments, and a longer wait only moves the threshold. |
| **The disks exclude the grant** | It needs no clock. It relies on the [assumption](../../docs/guarantees.md#assumptions) that a lone site is not restored without a reboot. |

**The slow recovery is no second bug.** Each cluster had ten processes and three quarters of a core, on a machine with other load. All four recovered without an operator, 2 to 3 minutes after the workload.
The counts of `files_uncovered` and `under_replicated` fell throughout, by about 4 file groups per second: the seed also adds one node and decommissions another, and each of the 1,024 groups is compared after both sites' restarts.
One run had a second decommission, which passed the checker's limit of two minutes and completed later.

**Wrong guess.** That the checker had run `site recover --confirm-data-loss` after its wait of 8 s. The list of faults has no such command.

**Tests.** `TestLateVoterAndEmptyWitnessCauseNoLossReport` failed in 5 of 6 runs before the fix, and in none of 40 after it. No check had compared the finding with the faults,
so `TestRandomFaultSchedules` now fails on any loss report.
