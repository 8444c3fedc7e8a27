# JH5: repeats of a purged bulk send kept its document

**Found by** an independent tester that checked recorded histories, a model. Release 0.3 has it too; the fixes of GE10 and HE4 covered only single writes.

**Symptom.** A client repeated a bulk send whose rows were all purged. 35 s later every node still had the document, and served it.

**Cause.** Each repeat pinned the documents before it asked a shard, and a pin postpones cleanup.

**Fix.** Once every row of a request has got 410, the node remembers the last row's key, and pins nothing for a repeat. The answers still come from the shards. A row that needs the documents after all gets 503, and its repeat takes the usual path. The finder's script passes.

**Rejected on paper.** Deciding by row 0: the other rows may not exist yet, and each would need a second attempt.

**Test.** `TestRepeatsOfAPurgedBulkSendDoNotDelayTheErasure` fails without the fix.

**Cost.** Each node's first repeat still pins the documents, and so does a repeat that selects only some rows.
