# FI2: an older token key counts as the newest

**Found by** an independent tester of the fixes to files, declarations and keys, a model.

**How it showed.** After a rotation at a site that had missed one, `retire-token-keys` was refused. From an outdated backup it retired the current key.

**Cause.** A rotation's sequence was the number of changes that the reachable nodes knew.

**Fix.** The operator directory stores the last sequence, and the next rotation exceeds it.

**Test.** `TestRotationAtASiteThatMissedOneIsTheNewest` fails without the fix, and passed ten times with it. With two missed rotations instead of five, it passed without the fix too. The tester's script failed on 367b71f, and passes with the fix.

**Cost.** One more file in the operator directory.
