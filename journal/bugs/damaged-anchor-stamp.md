# RO1: a damaged anchor stamp counted as proof

**Found by** an independent tester of grants, a model, by reading. It came with [the check for restored machines](restore-without-evidence.md), and was not released.

**Symptom.** A lone site that was restored whole, with anchor files that had lost their stamps, served its old state with no operator command.

**Cause.** A damaged or truncated stamp reads as zeros, like the absent stamp of `fa3a08f`, which is trusted for the sake of upgrades.

**Fix.** The disk's history records that its run wrote stamps. Zeros are trusted only without that flag. The field is local to the node, and `fa3a08f` ignores it.
The file's length would not do: a truncated file equals one of `fa3a08f`.

**Tests.** `TestLoneSiteRestoredWithTruncatedAnchorsSealsNothingTwice`, and three cases of `TestStampDetectsARestore`.

**Cost.** A damaged stamp counts as a power loss of that machine. That is intended, and nothing of the bug remains.
