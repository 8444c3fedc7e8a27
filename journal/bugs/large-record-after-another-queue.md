# DT1: a large record that had waited in another queue got 503 in place of 429

**Found by** a developer, a model, who ran `TestLargeRecordsSucceedOrGet429AndFailNoOtherTenant` on two shared cores. It failed 4 of 7 runs.

**Symptom.** In a burst of creates with 900 KB of JSON on a link of 40 Mbit/s, one got 503 `timeout` after 3.8 s.

**Cause.** A trace showed a multipart create that waited 2.8 s for its link permit, and then got its record permit at once. The limit of 2 s
counted only the wait for the record permit, so under 1 s was left for the record to cross a full link. One failure of a chunked create was not traced.

**Fix.** The limit counts all that the request has used of its progress timeout. Past it, the request gets 429 if the link has been
saturated since its arrival, even if a permit is free.

**Cost.** Some of those requests would have succeeded in the remaining time.

**Tests.** `TestLargeRecordIsRefusedAfterAnotherWaitOnSaturatedLink`. The process test is unchanged, and passed 14 of 16 runs on those cores.
The other two failed at the same time, at a load average of over 500. The logs of one show stalled disks and an unreachable witness.
