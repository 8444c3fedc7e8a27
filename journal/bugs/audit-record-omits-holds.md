# GS6: the audit record of `tenant set` omitted the holds after 255 characters

**Found by** an independent tester of holds and the audit log, a model.

**Symptom.** One command released 20 holds, and the record named 9.

**Cause.** Every detail was truncated.

**Fix.** The description of a request is stored whole, and one above 128 KiB is refused with 413. A spool is also full at 1 MiB of details.

**Tests.** `TestAuditRecordOfTenantUpdateNamesEveryHold`. It fails without the fix. The finder's script passes.

**Cost.** None.
