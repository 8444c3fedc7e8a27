# HB1: `restore --skip-damaged` omitted a legal hold, and exited with 0

**Found by** an independent tester of backups, a model, who tested the fix of GB16. That fix introduced it; release 0.3 exits with 1.

**Symptom.** The store answered 503 for a hold's object for 7 s, after the restore's check had read it. The restored envelope had no hold, its purge answered 204, and the output named nothing.

**Cause.** The import discarded all damage, because the check "has reported it". Since an unreadable object counts as damaged, the two reads can differ.

**Fix.** One rule, shared with HB2: each pass reports what it skips, and none relies on an earlier pass. `reportProblem` ignores a repeated message, so a problem that both passes find counts once. The same mistake had a second form: a policy whose object disappeared between its listing and its read counted as empty. That is now damage, after five listings, because a listing during a replacement can lack both objects. The finder's script passes: the restore names the object, and exits with 1.

**Rejected on paper.** Remembering the subjects that the check has reported keeps the dependency between the passes. Leaving the restore unfinished would make the result depend on which pass meets the fault.

**Tests.** `TestRestoreReportsDamageThatFollowsItsCheck`; each of its five faults was silent before. `TestEveryDeletedSwappedOrRolledBackObjectIsDetected` had stopped checking a restore for objects that were put back. It now restores each such repository into an empty cluster, and compares the steps, files, the purge and the holds with the source.

**Cost.** About 40 bytes of memory per problem.
