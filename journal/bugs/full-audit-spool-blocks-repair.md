# GS14: failed commands filled the audit spool, and the repair commands then got 503 for good

**Found by** an independent tester of holds and the audit log, a model.

**Symptom.** Each attempt of a failing `tenant set` spooled a record. At 1,000 per node, `site resume`, `site recover` and `declare-destroyed` needed a shard, which needed them.

**Cause.** The cap applied to every command.

**Fix.** It applies only to `tenant set`, restores and `fork export`, which need the shards anyway. So a spool that is already full blocks nothing. In a full spool, the attempts of another command share a record for 10 minutes while its outcome is unknown. `tenant set` is refused before its record while the other site is gone, or this one is fenced.

**Tests.** `TestFullSpoolTakesEachRepairCommandOnce`, `TestChangesThatAnOutageRefusesHaveNoAuditRecord`. The first fails without the fix. The finder's script passes, also with a fenced site.

**Cost.** A full spool still grows by one record per distinct command.

**Alternatives and limits.** Sharing by the hour was rejected on paper: it hides the second fence of "fence, resume, fence".
