# GS12: a key change during a link cut was listed twice, with one id

**Found by** an independent tester of holds and the audit log, a model.

**Symptom.** After the cut, the log had two records with the same `id`.

**Cause.** A shared record's id is the idempotency key of a create, and each site accepts a key during a cut.

**Fix.** The id includes the site. The pairs that are already stored stay, and differ in `node`.

**Tests.** `TestKeyChangeDuringLinkCutRepeatsNoRecordID`. It fails without the fix. The finder's script passes: two records, with two ids.

**Cost.** A command that reaches both sites always has two records. `TestImportNeverLooksLikeASignatureMadeHere` expects that now.

**Alternatives and limits.** Dropping duplicates in the list was rejected on paper, because it fails across pages.
