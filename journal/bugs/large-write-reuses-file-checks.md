# JF1: a write with large files relies on checks of the last minute

**Found by** a developer, a model, as the rest of [K15](damaged-file-answers.md).

**Symptom.** If an envelope's files take over about 1 s per node to read, a signature or a reference can get its receipt for 60 s after all copies of a file have rotted. The record and the download answer 503.

**Cause.** A write has 3.4 s in its shard and 3 s at the other site. A longer check can serve only its repeat, and a lookup does not say which request it belongs to.

**Open.** Without the reuse, such an envelope could never be signed. A read instead waits for its check, but a write's timeouts also end its waits for leaders and the other site.
Planned rule: pass the identity of the request with each check, at both sites, and reuse only checks that began after its first attempt.
Reusing only the checks of a lookup that timed out was rejected on paper: a seal has three checks in series, each of which can finish while their sum does not.

**Test**, allowed to fail. `TestWriteBeyondItsBudgetFindsRecentDamage`.
