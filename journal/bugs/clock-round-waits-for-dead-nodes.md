# TB6: a short-lived token slowed every request during an outage

**Found by** an independent tester of the fixes to files and restores, a model. The bug came with the fix of [LE2](time-after-suspension.md), and was in no release.

**How it showed.** With site b and one node of a dead, a request with a token of 30 min took 0.6 s, and 1.4 s if its envelope also expired within the hour.

**Cause.** Such a request waits for a round of the clocks. With fewer than four answers, each round waited 0.4 s for the dead nodes.

**Fix.** A round also ends once the witness and every source that is up have answered, if all agree with the node's clock and its agreed time. The manual gives the wait of an isolated site.

**Test.** `TestRoundDoesNotWaitForNodesThatAreDown` fails without the fix. The tester's script now measures 0.07 and 0.12 s.

**Cost.** None.
