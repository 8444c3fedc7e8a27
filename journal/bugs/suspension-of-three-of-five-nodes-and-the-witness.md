# PU4: a suspension of three of five nodes and the witness backdates steps

**Found by** an independent tester of this round's fixes, a model. It is the rest of [LE2](time-after-suspension.md) and [PO3](suspension-at-both-sites.md).

**How it showed.** In sites of five, a1, a2, a4 and the witness were suspended with their clocks for 12 s. Up to 5 of 8 signatures then got a time that was 12 s early, until the four wall clocks were set.

**Cause,** by reading. A round samples three clocks per site. A sample with a3 and a5 confirms the right time, so `correctTime` discards the leads and baselines that prove the suspension.
In a later round, the suspended majority and the witness confirm the early time, and no lead disputes it.

**Test.** `TestSuspensionOfThreeOfFiveNodesAndTheWitnessBackdatesNoStep`.

**Workaround.** Set the clocks of the suspended machines.

**Tried, and failed.** The two changes of [PU5](suspension-of-two-nodes-and-the-witness.md). The test still fails with them.
