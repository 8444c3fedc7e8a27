# GR1, GR2, GR6: rebooted sites waited for an operator needlessly

**Found by** an independent tester of grants, a model. All came with [the check for restored machines](restore-without-evidence.md), and none was released.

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

## GR6: a site loses its network, then its power

**Symptom.** A site was cut off, got no request, was taken over, and lost power 4 s later. After its boot, shards stayed in doubt until `site recover`, which reported `steps_lost`.

**Cause.** That of GR2, with a `Detach` from before the start: by shipping it, the unconfirmed group destroyed the evidence for its own confirmation.

**Fix.** A group ships no record until its trust is committed, so the evidence also outlasts a change of leader and a second reboot. The recovery model has the same rule.
The exception is a mirror that has stopped at an undecided create, because the peer decides only after it has ingested this log. That needs an unconfirmed `Takeover` of this site,
or one key created at both sites and a peer that has not detached since. On paper the second case can still need `site recover`, which loses nothing. That is EE6, and was not reproduced:
in two runs one key was pending at both sites behind held files, site b was killed or paused, and site a lost the witness and then its power. No shard stayed in doubt.

**Rejected on paper.** Excusing a `Detach` at the restart position too: a snapshot from just before the peer's grant looks the same.

**Test.** `TestSiteThatDetachedBeforeAPowerLossResumes`.

**Cost.** After a cold start, a site's backlog leaves only once it has ingested the other site's log up to that site's `Detach`.

**EE6 is open, and not reproduced.** `TestPowerCutWithAKeyPendingAtBothSitesNeedsNoOperator` runs the suspected scenario in virtual time. It may fail, but passed 9 of 9 runs, so it does not show the bug.
