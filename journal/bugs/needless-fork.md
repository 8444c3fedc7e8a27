# U4: an unacknowledged step opened a fork

**Found by** the storage sweep.

**Symptom.** Site b stops with a signature in flight. Site a takes over, acknowledges it and a later step, and all its disks are damaged. After `site recover`
the envelope answered 503 `forked` until an operator resolved it. Nothing was lost.

**Cause.** Site b might have been an old copy, so it was fully held and did not apply the takeover that it had missed. The re-seeding made its own step final.

**Fix.** If the [anchor files](restore-without-evidence.md#the-fix) or final counters prove that most of b's disks have their last writes, b is not fully held, and applies the takeover.

**What remains.** After a power loss b has no such proof. Its disks then equal restored copies whose originals made the step final in an earlier re-seeding and showed it.
In that history both branches were acknowledged, and the fork is the only right answer. Both [earlier options](../needless-fork.md#a-missed-takeover-at-a-survivor-that-may-be-old) would drop one of them.

**Test.** `TestUnacknowledgedStepOfARestartedSiteForksNothing` forks without the fix.

**Why no rule ends the rest.** In the twin, b's originals ran on while cut from the witness, showed the step after a `site recover`, and were restored, as were a's machines to their damaged state.
Every process then has the bytes that it has here, as in [the other restores](restore-without-evidence.md#what-no-rule-can-fix). A rule that picks a's branch here removes a step there that a client has seen, against B5 and O2.
So the envelope answers 503, at the cost of A7. `TestUnacknowledgedStepForksNothingAfterAPowerLoss` shows the fork, and is expected to fail.
It changes the anchor files a second after the kill. At once, as in `04f48ff`, it did not fork: a stamp tolerates a change within 200 ms.

A model that did not write this argument checked it, and it holds. The twin needs less than it says: site b alone is cut from both others, declares site a destroyed, shows the step, and is restored.
The fork is a 503 that names its command, after the loss of all disks of a site, and no wrong answer.

## JC2: a stalled write looked like a power loss

**Found by** the same model, by reading, because two process tests without a power loss had ended with needless forks at a load average above 500. Their logs are gone, so it is not proven that this was their cause.

**Cause.** The stamp precedes a write to the anchor file. If the machine stalled for 200 ms between them, the file's change time looked like that of a restore. A node that was killed before its next write then had no proof of its last writes.

**Fix.** A write that ends over 100 ms after its stamp is followed by a new stamp, up to three times. A kill during the stall itself still leaves no proof.

**Test.** `TestStalledLastWriteIsNoRestore` fails without the fix.
