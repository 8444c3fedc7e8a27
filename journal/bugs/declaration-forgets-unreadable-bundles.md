# HF3: a declaration during a read fault left intact bundles without locators

**Found by** an independent tester of files and the archive, a model.

**Symptom.** The survivor's store denied reads of bundles for a few seconds, and the declaration succeeded. Afterwards 0 of 12 files and records were served, with no finding, until the envelopes were due.

**Cause.** Since the [fix of GV1](unreadable-bundle-never-repaired.md), an unreadable manifest no longer failed the declaration, but gave no locator either. The declaration then settled the owed record, which was the only row that led to the bundle.

**Fix.** Such a bundle gets a damaged locator that lists no file. As for any damaged locator, the status counts it, and its envelope is due at once and stays due until the bundle can be read or is written again.

A lead of the same tester is fixed too: a node of release 0.3 that ran a declaration ignored the unreadable files in an upgraded node's reply, and could have removed steps that list them. Such a caller now gets an error. Only a unit test covers this.

**Rejected.** Refusing the declaration if no bundle can be read: a site with one bundle that is unreadable for good could never be declared the survivor. A due row without a locator, which `damaged_bundles` would not count.

**Tests.** `TestBundlesThatADeclarationCannotReadAreServedAfterTheFault`, `TestCallerOfRelease03GetsAnErrorForUnreadableFiles`.

**The finder's script.** 12 of 12 files and records are served after the fault.

**Cost.** While a bundle is unreadable, a declaration through a node of release 0.3 answers 503, as in that release.
