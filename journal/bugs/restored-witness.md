# K6: a restored witness allows a wrong handoff

**Found by** an acceptance test of `05315de`, by a model.

**How it showed.** Each envelope got two valid seals, in 5 of 5 runs.

**Cause.** The witness had forgotten a grant, and one site's answer sufficed for it to trust its disk.

**Fix.** After every start it grants nothing until both sites have answered. See [the witness](../witness.md).

**Test.** `TestRestoredWitnessGrantsNothingToOneSite` fails on `05315de`, and passes since 423ab7f.

**Cost.** If a site is down then, a handoff needs `witness confirm-disk`.
