# PE6: a copy that a signature had attached left the original current

**Found by** a model, by reading the fix of [JH2](shown-copy-blocks-signed-version.md).

**Symptom.** A signature attached bytes as `shown.pdf`, and a later step attached them as `lease.pdf` without `replaces`. They were the last lease, but a signer of the original still got 200.

**Cause.** Only content that views had attached could count as new.

**Fix,** from cluster version 6. Current content that has had neither a name of the create nor a part in a precondition counts as new when it gets such a name. The history checker has the same rule, with a planted error.

**Tests.** `TestCopyThatAnyStepHasAttachedIsNewContentUnderAnInitialName` fails without the fix. `TestReplacedVersionOfALaterDocumentStaysReplacedUnderAnInitialName` guards its limit.

**Cost.** None.

**Limits.** Such a copy stays replaced once another file of its name has followed it, and replaces nothing under a name that the create lacks. Both cases look like an old version that is attached as evidence, which must not become current.
