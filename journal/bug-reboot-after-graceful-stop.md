# GR1, GR2: rebooted sites waited for an operator needlessly

**Found by** an independent tester of grants, a model. Both came with [the check for restored machines](bug-restore-without-evidence.md), and neither was released.

## GR1: a graceful shutdown of the whole cluster

**Symptom.** Site a, then site b, then the witness stopped gracefully, and all machines rebooted. Open envelopes answered 503 until `site recover b`.

**Cause.** Site b had taken over. The reboot voided its anchors' stamps, and the observers kept the sign of a final counter only in memory.

**Fix.** Observers store and relay that sign with the counter.

**Test.** `TestClusterResumesAfterAStaggeredShutdownAndAReboot`.

## GR2: a site boots before the link returns

**Symptom.** A site lost power while in sync, was taken over, and started during a link cut. If files were slow afterwards, its shards stayed in doubt.

**Cause.** The site detached during the cut. While it ingested the other site's log, it shipped that `Detach`, and then took the open mirror for a grant of its earlier run.

**Fix.** A mirror that has reached a `Detach` of the present run shows no such grant.

**Test.** `TestOnlyADetachOfThisRunExplainsAnOpenMirror` covers the rule. The tester's script showed the bug on processes.
