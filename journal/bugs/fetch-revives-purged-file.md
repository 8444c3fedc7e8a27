# PB6, PB7, PB8: a fetch that overlapped a purge brought the file back, or called it lost

**Found by** an independent tester of files, cleanup and erasure, a model. Release 0.3 has all three.

**Symptom.** PB6: a request named an evicted file while its envelope was purged. Downloads got 404, and 2 s later 200 at both sites. PB8: the same without an archive, if the other site deleted the file while a fetch from it crossed the link. PB7: a read that overlapped the purge answered 503 and asked for the upload of the purged file.

**Cause.** A fetch stored its bytes as an upload, which is a proof, however long ago it had found the file to exist. A read took a file that was absent for lost, although its record had gone meanwhile.

**Fix.** From cluster version 6, a fetch or a promotion stores copies with the origin that a repair would give them. It then asks the shards and the other site, and renews the copies as uploads only if the file still exists (`fetched_copies.go`). A write that has waited for a fetch checks the existence again before it names the file. A read that misses a file reads its record again.

**Rejected.** The origin uncertain for all fetched copies: a purged file would answer 503 for a whole grace period. Never confirming them: each download would search the shards until cleanup has run.

**Test.** `TestPromotionDuringAPurgeDoesNotReviveTheFile`, `TestReadDuringAPurgeReportsNoLostFile`, `TestFetchProvesAFileOnlyIfItStillExists`.

**Cost.** A fetch takes a round trip to the other site or a search of the shards. It also takes two more queries inside the site, one of them with a write. Uploads and the catch-up of hot files are unchanged.

A purge between the last question and the renewal was [QF1](late-proof-revives-file.md).
