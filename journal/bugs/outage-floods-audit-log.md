# GS15: in an outage, each attempt to place a hold wrote an audit record

**Found by** an independent tester of holds and the audit log, a model.

**Symptom.** 100 requests got 503, and left 100 records `refused`, outside the budget of refusals.

**Cause.** The check before the record was a read, which succeeds in an outage.

**Fix.** The check is a dry run, which the shard refuses while its peer is absent, and delays while it is detached. A record that still reaches only one site keeps the outcome `unknown`, as the manual says of a 503.

**Tests.** `TestChangesThatAnOutageRefusesHaveNoAuditRecord`. It fails without the fix. The finder's script passes, with no record.

**Cost.** None.
