# U4: an unacknowledged step opens a fork (open)

**Found by** the storage sweep.

**Symptom.** Site b stops with a signature in flight. Site a takes over, acknowledges it and a later step, and all its disks are damaged. After `site recover`
the envelope answers 503 `forked` until an operator resolves it. Nothing is lost.

**Cause.** Site b may be an old copy, so it does not apply the takeover that it missed, and the re-seeding makes its own step final.

**Not fixed, and no fix was tried.** [Two options](needless-fork.md#a-missed-takeover-at-a-survivor-that-may-be-old) are known. One can delete a last copy,
and the other needs a replicated rule that removes steps.

**Test.** `TestUnacknowledgedStepOfARestartedSiteForksNothing` reproduces it on processes, and is expected to fail. Without the later step at site a, nothing forked.
