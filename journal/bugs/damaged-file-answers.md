# K15: wrong answers when every copy of a file is damaged

**Found by** an earlier tester, a model.

**Symptom.** The download answered 404, signatures got `two_site`, the envelope could be sealed, and its record was served for a minute if the file exceeded 1 MiB. The docs stated this as a limit (W9).
A signature also got `two_site` when only the other site's copies had rotted.

**Cause.** Steps trusted the index, and a check of a large file was reused for a minute.

**Fix.** `423ab7f` made the download, the seal and all actions after a known loss answer 503. Now the home reads the envelope's files before each `sign`, `approve` and `seal`.
A call beside the shipment makes the other site read its copies, and fetch those that are damaged. The receipt waits for both.
The gate was the other option, but a large file would hold up the whole shard there. Other steps attest to no content, and a `void` must not depend on reading 125 GiB; they check only known losses.

The read of a record relies on no check that began before it, for hot files and for bundles. Its files go in batches of 32 MiB or one file, whose timeout grows by 1 s per MiB, and the request lasts as long as they take.
Meanwhile the node sends `100 Continue` every 3 s, and ends the check once that fails. The lookup's flag needs cluster version 6.

**Failed attempt.** The first version made the sender of a forwarded signature call the home too. No test noticed, but `serafin bench` at a round trip of 200 ms showed a median of 410 ms instead of 220 ms.

A later trial reused no check but kept the fixed timeouts, with reads slowed to 3 s per file. Twelve checks of two intact files then took 84 s instead of 20 s, and one failed (one run each, in one process).

**Rejected.** Answering 503 and keeping the check for the repeat: a `GET` has no identity, so another client would get a check from before its request. Status 102 or 103, which Python's `http.client` takes for the final response.
Status 200 with leading white space, which cannot become a 503.

**Cost.** One call between the sites and three or four reads of each file per signature. A repeated signature takes one more round trip. The median of a signature was 59 and 63 ms at the two sites, against 55 ms
(one run each, 100 actions/s, small files, a busy machine). Peak throughput was not measured.
Each read of a large record takes as long as its files: 0.13 to 0.21 s for 1.2 GiB in memory on three nodes. A client that limits a request's total time cannot read a record whose check outlasts that limit. For those that reject `100 Continue`, see [JN2](interim-response-breaks-fetch.md).

On processes with 1.2 GiB of files and starved cores, three reads after the rot got 200 before the fix, and 503 after it (one run each). Intact reads took 2.0 to 3.1 s there.

**What remains** is [JF1](large-write-reuses-file-checks.md), for writes.

**Tests.** `TestReferencedFileWithoutACopyIsUnavailable`, `TestSealVerifiesTheBytesOfEveryFile`, `TestSignatureVerifiesTheFilesAtBothSites`, `TestCheckReadsALargeFileAgain`, `TestRequestBeyondItsBudgetFindsRecentDamage`,
`TestCheckInSeveralBatchesCoversEveryFile`, `TestLongCheckOfARecordIsNeverSilentFor4Seconds`, `TestRecordOfAnEvictedEnvelopeTakesOneRequestToTheStore`.
