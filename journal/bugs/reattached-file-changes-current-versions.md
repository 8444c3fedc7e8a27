# HL2, HL3: a view changed which version of a document was current

**Found by** an independent tester of the fixes of `replaces`, a model. The fix of [GC3](reattached-file-is-not-tracked.md) caused both, so no release has them.

**Symptom.** HL2: one view attached the lease as `shown.pdf`, and another view other bytes under that name. Each signature of the only `lease.pdf` then got 409.
HL3: after a signature without `replaces`, a view attached the original as `lease.pdf`. A stale signer replaced the original with 200, and the last file lacked the first signature.

**Cause.** HL2: content was replaced under all its names at once. HL3: the earlier content of a name that had never used `replaces` became current again when it was attached.

**Fix.** A new file replaces content that was only re-attached under its name for files of that name alone. That still refuses the second winner of GC3, which uses the same name.
Known content without `replaces` never becomes current again, as in release 0.3. The history checker has the same two rules.
The finder's script gets 200 for HL2 and 409 for HL3, and that of GC3 passes all three parts.

**Tests,** which fail without the fix: `TestNewFileOfSecondNameConflictsOnlyUnderThatName`, `TestReattachedOriginalStaysReplaced`, and `TestReattachedFileCountsUnderItsNameFromCorrectedRules`, two of whose cases had asserted the bugs.

**Cost.** After the steps of HL3 the last file of the name is a replaced version. A signer must take the successor that the 409 names, and the manual says so.

**Rejected on paper.** Reverting for every step but a view: an approver who attaches the original drops the signature just the same.
