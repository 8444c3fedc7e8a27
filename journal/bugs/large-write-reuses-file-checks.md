# JF1: a write with large files relied on checks of the last minute (partly open)

**Found by** a developer, a model, as the rest of [K15](damaged-file-answers.md).

**Symptom.** If an envelope's files took over about 1 s per node to read, a signature or a reference could get its receipt for 60 s after all copies of a file had rotted. The record and the download answered 503.

**Cause.** A write has 3.4 s in its shard and 3 s at the other site. A longer check can serve only its repeat, and a lookup did not say which request it belonged to.

**Fix,** from cluster version 6. A lookup carries a check id, which is the same for all attempts of a write: a hash of its fingerprint, its idempotency key and, for an action, its envelope.
The node that holds a file reuses only the checks with that id, so a repeat may go to any node or leader. The id covers the pins of the files that a write names, and a signature's checks at both sites.
A check that starts before the request is parsed has no id yet. It reuses nothing, and skips the large files.

**Tests.** `TestWriteBeyondItsBudgetFindsRecentDamage` and `TestBothSitesVerifyLargeFilesWithTheCheckIDOfTheSignature` fail without the fix. `TestOnlyTheAttemptsOfOneWriteShareACheckID` has the rule of the id.

**Cost.** Each write whose files take over about 2 s to read gets 503 until they are read, also just after their upload. For a signature the other site reads each file of over 1 MiB once more. A lookup has 8 more bytes. None of this was timed.

**Rejected on paper.** Reusing only the checks of a lookup that timed out: a seal has three checks in series, each of which can finish while their sum does not. The request id: it is random without an idempotency key.

**Open.** The gate of the other site belongs to no request, and still reuses any check. So a step that is no signature and names such a file can be `two_site` for 60 s after all copies at the other site have rotted, while those at the receiving site are intact.
The fix of [PD6](slow-files-are-never-signed.md) keeps the check ids, and says why. A gate that reads each file again would hold up its shard's log for that time, and a call before each such step would add a round trip. `TestGateBeyondItsBudgetFindsRecentDamage` is allowed to fail.
