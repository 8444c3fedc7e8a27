# HP1, JH2, JU6: a new shown copy made the signed version unsignable

**Found by** an independent tester of the fix of [HL2](reattached-file-changes-current-versions.md), a model. Release 0.3 has it too, unless another view comes between the view and the signature.

**Symptom.** A party viewed bytes as `shown.pdf`, and signed them as `lease.pdf`. After a view of other bytes as `shown.pdf`, each signature of the last `lease.pdf` got 409.

**Cause.** The name under which content first appeared counted as its document, so the next file of that name replaced it under all names. The fix of HL2 covered only a copy that came second.

**Fix,** from cluster version 6. Each content has document names: those under which it last became current, and any name of the create under which it is attached again.
If a step has the content both with and without `replaces`, only the names with it count. A new file without `replaces` replaces the content for its own name, and for all names once no document name is left.
The history checker has the same rule. The finder's script passes in all three variants, and so do those of GC3, HL2 and HL3.

**Tests.** `TestNewShownCopyDoesNotReplaceTheSignedVersion` fails without the fix, and pins the results of version 5. `TestShownCopyDoesNotKeepAReplacedVersionCurrent` guards against the rule rejected below.

**Cost.** If content has two document names and only one gets a new file without `replaces`, a signer under another name can still replace it.

**Rejected on paper.** Replacing only by name whenever the content has a second name in the same step: a stale signer who renames the document would drop a signature.

## A shown copy that is signed without `replaces`

The first fix left this case: a view attaches bytes as `shown.pdf`, and a signature attaches them without `replaces`. They were known content, so they replaced nothing.
After another view the next signer got a needless 409. Worse, as two independent testers, models, also found (JH2, JU6): the original stayed current, so a signer of the original got 200 and dropped the first signature.

**Fix.** Content that only views have attached, under names that the create lacks and without a precondition, counts as new when any other file has it. The history checker has the same rule, with a planted error.

**Rejected on paper.** Deciding by names alone: `signed.pdf`, `shown.pdf`, `signed.pdf` and `shown.pdf`, `signed.pdf`, `shown.pdf` differ only in the types of their steps, and in the first a stale signer must get 409.

**Tests.** `TestShownCopyThatIsSignedWithoutReplacesAfterAnotherViewIsCurrent` and `TestShownCopyIsNewContentWhenItIsSigned` fail without it. `TestShownCopyThatAPreconditionHasReplacedStaysReplaced` guards its limit.

### JP2, JP3: what that fix got wrong

An independent tester of the fix, a model, found both. The history checker had copied the first.

- JP2, which the fix had caused: a signature replaced the shown copy and attached it again as evidence. The copy counted as new, so it became current again, and two signers won. A step's preconditions now end the state of a shown copy before any of its files is judged. `TestShownCopyBesideItsSuccessorStaysReplaced` fails without that.
- JP3: `replaces` equal to `sha256` made a shown copy a document, so its signature replaced nothing. Only a precondition that changes the version now counts. `TestCheckedShownCopyIsNewContentWhenItIsSigned` fails without that.
