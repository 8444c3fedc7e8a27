# TK5: 65 failed starts marked an intact disk as `behind`

**Found by** an independent tester of recovery and upgrades, a model.

**How it showed.** A file that root owned failed 70 starts of each node of site a, which had run alone. Afterwards 24 of 24 reads answered 503 at both sites, and the status asked for `site recover`.

**Cause.** A disk's history holds 64 unchecked runs. Beyond that the disk counted as `behind`, even if those runs had written nothing.

**Fix.** A full history drops a run without writes. An observation between two remaining runs is no objection if it has the counter of the earlier one.
A full history never counts as heard to its end, so its verdict is at most `compared`. The format is unchanged.

**Test.** `TestVerdictAfterARestartLoop`. In the tester's script both sites now serve 24 of 24 unaided.

**Cost.** None. A disk is still `behind` after more than 64 runs that each write and end before their check.
