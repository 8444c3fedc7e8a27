# PU1: each repeat of a write that names slowly readable files reads them again (partly open)

**Found by** an independent tester of the fix of [PD6](slow-files-are-never-signed.md), a model.

**Symptom.** All disks were slow, so that 100 stored files took about 4 s to read. With 5 s between repeats, three writes had no receipt for 77 s or more: a create that names such files, the repeat of a create from an outage, and a signature that names them at the other site. With 1 s between repeats they succeeded after 12 to 20 s.

**Cause.** `confirmReferences`, the pieces of an express copy, `pinOperationFiles` and the prefetch of a forwarded write checked files without a check id. Only `sitePins` carries their result over, for 1 s. `ensureStepFiles` has no id either, and was not tested.

**Fix.** `confirmReferences` sends the write's check id, unless the write is a row of a bulk send or names a file over 1 MiB. That covers the create.

**Cost.** If the other site's check took over 250 ms, the repeats of that write rely on it for a minute plus four times its duration.

**Open.** The signature, and the create from an outage. With the id in `pinOperationFiles` the signature succeeded in 1 of 3 runs, and without the prefetch too in 3 of 8, after 81 to 109 s. Both changes were undone.
Each receiving node and each stage seems to cost one attempt, and the first results expire meanwhile. Left to try: renew a kept result whenever a repeat uses it.

**Tests.** `TestRepeatsOfACreateReuseTheCheckOfItsStoredFiles`. `TestRepeatsOfAForwardedSignatureReuseTheCheckOfItsStoredFiles` is marked as a known bug.
