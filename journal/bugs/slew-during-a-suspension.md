# QT1: a node that was suspended during a slew of its site refused steps

**Found by** a model, in the random comparison for [PU4](suspension-of-three-of-five-nodes-and-the-witness.md). It was shown in the simulation only.

**How it showed.** A site's time server slews its clocks forward, and one of its nodes is suspended for 20 s. That node then disputes the time, although the other site and the witness confirm it.

**Cause.** Its neighbors' steady clocks had gained over 1 s since their baselines. `measureBounds` allowed for slewing against the stopped clock, but not against the confirmed time, so the gain became two leads.
With the fix of PU4, that dispute would have reached all nodes.

**Fix.** A bound exceeds the round's time only if slewing cannot explain that. It has no known cost.

**Test.** `TestSlewDuringASuspensionOfOneNodeIsNoLead` fails without the fix.
