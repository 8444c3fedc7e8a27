# RE7: an old disk applied its own uncommitted entries

**Found by** a model, when the test of [RE6](abandoned-site-map.md) hung now and then. It was not reproduced on processes.

**Symptom.** A returned replica applied other commands than its group, and stayed unverified for good.

**Cause.** The leader remembered the index that the node's other disk had acknowledged, and sent it as a heartbeat's commit index. Raft compares no term for that.
Only a log that was too short was detected, not one with other entries.

**Fix.** An unverified replica takes its commit index only from appends. If it finds another entry at an acknowledged index, the leader starts a new term, as for a short log. That costs one election.

**Test.** `TestOldDiskDoesNotApplyItsUncommittedEntries` reports two replaced commands without the fix.
