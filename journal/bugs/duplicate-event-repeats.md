# JM1: one chain of cursors got the same `duplicate` event repeatedly

**Found by** an independent tester of the fix of [GH2](duplicate-unreported-after-site-change.md), a model.

**Symptom.** During a catch-up, a consumer alternated between the sites while site a, which lacked the backlog, created envelopes. It got one event 10 times in 10 changes of site.

**Cause.** To report a pair once, that fix checked only the log of site b. So each create at site a marked the whole backlog as unchecked again.

**Fix.** The range holds the unchecked creates themselves, in either log, so each is checked once. Of two unchecked creates, the one that is checked last has the report. The history checker and the simulation now reject a repeated `duplicate` event.

**Cost.** A cursor can have one more range.

**Test.** `TestDuplicateIsReportedOnceToAConsumerThatAlternatesInACatchUp`. The tester's script passes.
