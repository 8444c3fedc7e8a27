# JU4: a crash at the rise to version 6 canceled the read of the whole archive

**Found by** an independent tester of the upgrade, a model. No release has it.

**Symptom.** The leader of the site map was killed between its write of the object `identity` and the commit of the attachment. A bundle that release 0.3 had left damaged stayed so, in a site that was `in_sync`.

**Cause.** Only a store without a generation requested the scrub, and the first attempt had already written one.

**Fix.** An attachment without a generation requests it too.

**Test.** `TestAdoptedFirstGenerationRequestsTheScrub` fails without the fix.

**Cost.** None.
