# GB17: a restore did not wait for space if one site became full first

**Found by** an independent tester of backups, a model.

**Symptom.** With full disks at site b only, the restore exited with 1 within a second.

**Cause.** A full site fences itself, so the answers had the reasons `home_unreachable` and `peer_unreachable`. The restore waited only after `disk_full`.

**Fix.** After any 503 other than `forked` and `origin_destroyed`, the restore reads each site's status. It waits while a node is degraded for lack of space, and for at least a minute afterwards, in which the site resumes. The import of holds and the wait for `in_sync` follow the same rule. The wait no longer keeps the repository's lock from a prune. The finder's script passes.

**What failed.** The first version read the status once, at site a. It passed the script, but failed the new test in most runs. The log showed that the site fences itself 130 ms before a node counts as degraded, so a second query now follows after 5 s. That alone did not help: a node's status has the verdicts only of its own site. With a query at each site, 12 of 12 runs pass.

**Tests.** `TestRestoreWaitsWhileOneSiteIsFull`.

**Cost.** While any node is full, a restore also waits through an outage that has another cause. Otherwise such an outage ends it 5 s later.
