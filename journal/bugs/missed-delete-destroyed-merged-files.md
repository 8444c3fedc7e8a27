# RE3: a returned disk deleted the files that its own merge needed

**Found by** an independent tester of recovery, a model. It was a regression of the [attempt at K45](missed-delete.md), and was never released.

**Symptom.** Site a was recovered on empty disks, and cleanup collected 40 documents that no live envelope listed. Its former disks then returned,
and all 40 merged envelopes answered 503 `file_unavailable` for good.

**Cause.** A starting node deleted each file that another node remembered as collected, if no other member had it.

**Fix.** That attempt is undone. A check of the quarantines would not suffice: the step may be on a disk that returns later.

**Test.** `TestStartingNodeKeepsAFileThatTheOthersHaveCollected`, which asserts the opposite of the attempt's own test. The tester's script passes (one run).
