# PU5: a suspension of two nodes and the witness stopped all steps

**Found by** an independent tester of this round's fixes, a model. It is a regression of `d37a4b40`.

**How it showed.** In sites of three, a1, a2 and the witness were suspended with their clocks for 12 s. Every create and signature at both sites then got 503, and `clock_wrong` named the four right clocks. Setting the three wrong clocks ended it within 6 s.

**Cause.** `correctTime` took a majority of one site and the witness as a contradiction of the measured suspension, although a3 had measured it too. Before, that needed most clocks.

**Fix and cost.** Those of [PU4](suspension-of-three-of-five-nodes-and-the-witness.md). The four running machines are a majority from both sites, so they correct the time.
If one of them is silent from the start, the readings are those of a site whose clocks have jumped, and steps answer 503. So they do if site b is lost before the clocks are set.
By reading, the stopped witness still disputes the corrected time, so expiries are late by the suspension and purges wait until the clocks are set.

**Tests.** `TestSuspensionOfTwoNodesAndTheWitnessStopsNoStep` on processes, `TestRunningClocksOfBothSitesCorrectASuspensionOfTwoNodesAndTheWitness` and `TestRandomSuspensionOfAMinorityOfAllMachinesStopsNoStep` fail without the fix.

**Tried, and rejected.** Leads at both sites overrode the confirmation. But a corrected time lost its leads in a round without the witness. When the witness answered again, the time went back by 12 s without a dispute.
`TestPauseOfTheWitnessAfterItsSuspensionWithTwoNodesHidesNoDeadline` shows that.
Keeping the leads while any wall clock of the round is behind passed that test. But with either change, the test of PU4 got an early time without any dispute.
