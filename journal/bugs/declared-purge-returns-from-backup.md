# PN3: an envelope that answered 410 after a declaration returned from a complete backup

**Found by** an independent tester of the fixes, a model. The fix of [PH2](undecided-purge-after-declaration.md) caused it.

**Symptom.** Site b was destroyed with purges in flight, and declared. Site a answered 410, a run exited with 0, and a restore served 6 of 6 such envelopes.

**Cause.** A run's read still took the purge as undecided, and got the steps.

**Fix.** That read follows the rule of all others: after the declaration it gets the tombstone.

**Test.** `TestRunStoresTombstoneOfPurgeThatADeclarationHasDecided` fails without the fix.

**Cost.** None.
