# QE3: the copies of a restored node's purged files counted as erased

**Found by** a developer, a model, who reproduced a suspicion in virtual time.

**Symptom.** A node was restored from a snapshot that had a purged file, and its disk was replaced soon after its start. The status reported no pending purge while other nodes had the file.

**Cause.** Repair spread the file within 350 ms. Its receivers withdrew their watermarks to the site's, which the leader lowers only when it polls the restored node, with the defaults every 10 minutes. The new disk then inherited the site's watermark too.

**Fix.** From cluster version 6, each starting node sends its stored watermark to the leader of the site map, which lowers the site's at once. The call starts before the node serves files, and is repeated until the leader has answered.

**What remains.** The start does not wait for that answer, because a report must not delay the return of a replica. If the leader gets no call before the restored disk is lost for good, and a repair succeeds meanwhile, the report is wrong until the receivers' next pass, which is then due. That was not reproduced.

**Cost.** One small call to each node of the site at each start.

**Test.** `TestCopyFromARestoredNodeThatIsThenWipedMakesAPurgePendingAgain`.
