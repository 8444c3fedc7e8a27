# PU5: a suspension of two nodes and the witness stops all steps

**Found by** an independent tester of this round's fixes, a model. It is a regression of `d37a4b40`.

**How it showed.** In sites of three, a1, a2 and the witness were suspended with their clocks for 12 s. Every create and signature at both sites then got 503, and `clock_wrong` named the four right clocks. Setting the three wrong clocks ended it within 6 s.

**Cause.** `correctTime` took a majority of one site and the witness as a contradiction of the measured suspension, although a3 had measured it too. Before, that needed most clocks.

**Test.** `TestRunningClocksOfBothSitesCorrectASuspensionOfTwoNodesAndTheWitness`.

**Workaround.** Set the clocks of the suspended machines, whichever clocks `clock_wrong` names.

**Tried, and rejected.** Leads at both sites overrode the confirmation. Signing then resumed at once, and the earlier tests of the package passed with 500 seeds.
But a corrected time loses its leads in a round without the witness. When the witness answered again, the time went back by 12 s without a dispute, so an expired envelope could be signed.
`TestPauseOfTheWitnessAfterItsSuspensionWithTwoNodesHidesNoDeadline` shows that, and passes with the present refusal.
Keeping the leads while any wall clock of the round is behind passed both tests. But with either change, the test of [PU4](suspension-of-three-of-five-nodes-and-the-witness.md) got an early time without any dispute.
A fix must keep the proof of a suspension until the stopped clocks are set, also across silent processes and restarts.
