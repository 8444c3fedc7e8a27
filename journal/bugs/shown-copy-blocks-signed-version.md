# HP1: a new shown copy made the signed version unsignable

**Found by** an independent tester of the fix of [HL2](reattached-file-changes-current-versions.md), a model. Release 0.3 has it too, unless another view comes between the view and the signature.

**Symptom.** A party viewed bytes as `shown.pdf`, and signed them as `lease.pdf`. After a view of other bytes as `shown.pdf`, each signature of the last `lease.pdf` got 409.

**Cause.** The name under which content first appeared counted as its document, so the next file of that name replaced it under all names. The fix of HL2 covered only a copy that came second.

**Fix,** from cluster version 6. Each content has document names: those under which it last became current, and any name of the create under which it is attached again.
If a step has the content both with and without `replaces`, only the names with it count. A new file without `replaces` replaces the content for its own name, and for all names once no document name is left.
The history checker has the same rule. The finder's script passes in all three variants, and so do those of GC3, HL2 and HL3.

**Tests.** `TestNewShownCopyDoesNotReplaceTheSignedVersion` fails without the fix, and pins the results of version 5. `TestShownCopyDoesNotKeepAReplacedVersionCurrent` guards against the rule rejected below.

**Cost.** If content has two document names and only one gets a new file without `replaces`, a signer under another name can still replace it.
Without `replaces`, bytes that were first a shown copy still count as that copy's document if they are attached under a name that the create lacks, or after the next shown copy has replaced them.

**Rejected on paper.** Replacing only by name whenever the content has a second name in the same step: a stale signer who renames the document would drop a signature.

**Open.** The last case under Cost still gives a needless 409. `TestShownCopyThatIsSignedWithoutReplacesAfterAnotherViewIsCurrent` shows it, and is expected to fail.
