# PU5: a suspension of two nodes and the witness stops all steps

**Found by** an independent tester of this round's fixes, a model. It is a regression of `d37a4b40`.

**How it showed.** In sites of three, a1, a2 and the witness were suspended with their clocks for 12 s. Every create and signature at both sites then got 503, and `clock_wrong` named the four right clocks. Setting the three wrong clocks ended it within 6 s.

**Cause.** `correctTime` took a majority of one site and the witness as a contradiction of the measured suspension, although a3 had measured it too. Before, that needed most clocks.

**Test.** `TestRunningClocksOfBothSitesCorrectASuspensionOfTwoNodesAndTheWitness`.
