# PF8: the upload of a new file got 200 instead of 201

**Found by** an independent tester, a model, once beside a slow node. Another model reproduced this cause on the replicas of a unit test; the tester's run was not traced.

**Symptom.** As in the title. The file was stored, and only the status and the count of owed files were affected.

**Cause.** Repair copied the file from the upload's first holder to a slow node, whose write then reported a renewal. One renewal in the quorum means that the site held the file.

**Fix.** The first write within 10 s after a repair has created the copy reports a new file. If the site held the file, the quorum also has a node of the earlier one.

**Cost.** An upload of a held file gets 201 if repair has created both copies of its quorum in the last 10 s. A node of release 0.3 answers as before.

**Test.** `TestWriteThatRepairHasOvertakenReportsANewFile`.
