# CI17: a decommission did not end although the node had no role (open)

**Found by** `serafin check --seed 3960484076 --duration 2m --rate 150` on ff7caa7, once, on an overloaded machine.

**How it showed.** The decommission of b1 overlapped that of a4, two pauses and a kill of site b. Two minutes after the workload, b1 was in 0 shards and 0 file groups, no node was down, and b1 was still a member.
The audit found no loss.

**Cause.** Not traced, and no fix was tried. b1 had no quarantine, so the suspects are its stray files in `selectRemovableNodes` and its marks in `mayHaveOnlyCopies`. The fixes of FI4, FS4 and K45 changed both.

**Test.** None yet.
