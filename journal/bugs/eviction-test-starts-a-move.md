# JL5: a test of eviction failed in about 1 of 12 runs

**Found by** the test suite.

**Symptom.** `TestUnequalArchivesCauseNoCycleOfFetchingAndEvicting` stayed `catching_up`, or site a evicted too little.

**Cause.** The test. It lets each bundle be read once, and then changed `archive_after` with a command that named the location. Since HF4 that counts as a move, whose scrub read a new bundle a second time if it came late enough, and rightly marked it as unreadable.

**Fix.** The command omits the location, as the manual says for a setting. No assertion has changed. Only its author has reviewed this change.
