# RE6: a returned disk ignored the restored site's map

**Found by** an independent tester of recovery, a model.

**Symptom.** After a restore, a node on its former disk merged nothing. A second such disk took the site down.

**Cause.** Each cold start adds a fixed gap to the map's version. The abandoned history had more cold starts, so its map looked newer.

**Fix.** The versions of the roster and the file placement, and the cleanup epoch, now also rise to the wall clock at a cold start or ballot. A map is abandoned if most nodes have
a higher placement version without a higher map version. Its node runs a ballot that continues the majority's map.

Reading showed a related hole: a replica that only an abandoned map listed could be deleted as a completed move. After a cold start it is now quarantined.

**Cost.** That node waits until all others run, or for `site recover`. A wall clock that was far ahead in the abandoned history defeats the comparison.
If most nodes get their former disks at once, against the runbook, the abandoned map wins; that was not run.

**Tests.** `TestReturnedDiskFollowsARestoredSiteWithALowerMapVersion` and `TestRestoredMapQuarantinesTheReplicaOfAForgottenMove`. The tester's script passes (one run).
