# K15: wrong answers when every copy of a file is damaged

**Found by** an earlier tester, a model.

**Symptom.** The download answered 404, signatures got `two_site`, the envelope could be sealed, and its record was served for a minute if the file exceeded 1 MiB. The docs stated this as a limit (W9).
A signature also got `two_site` when only the other site's copies had rotted.

**Cause.** Steps trusted the index, and a check of a large file was reused for a minute.

**Fix.** `423ab7f` made the download, the seal and all actions after a known loss answer 503. Now the home reads the envelope's files before each `sign`, `approve` and `seal`.
A call beside the shipment makes the other site read its copies, and fetch those that are damaged. The receipt waits for both.
The gate was the other option, but a large file would hold up the whole shard there. Other steps attest to no content, and a `void` must not depend on reading 125 GiB; they check only known losses.

Each read of a record reads its large files again, for about 1 s per node, enough for 1 GiB. That budget was 0.3 s before.

**Failed attempt.** The first version made the sender of a forwarded signature call the home too. No test noticed, but `serafin bench` at a round trip of 200 ms showed a median of 410 ms instead of 220 ms.

A later trial reused no check, with reads slowed to 3 s per file. Twelve checks of two intact files then took 84 s instead of 20 s, and one failed (one run each, in one process).
It was not kept, and was not tried on processes with large files.

**Cost.** One call between the sites and three or four reads of each file per signature. A repeated signature takes one more round trip. The median of a signature was 59 and 63 ms at the two sites, against 55 ms
(one run each, 100 actions/s, small files, a busy machine). Peak throughput and the read of a large record were not measured.

**Still open.** Files beyond the budget, and one whose last check took over 1 s, rely on a check of the last minute. An envelope can have 125 GiB, which takes two minutes to read at 1 GiB/s. So its first file's check is
that old when any answer leaves, and the only way to avoid it is to refuse such records for good. The last test below shows it, and is expected to fail.

**Tests.** `TestReferencedFileWithoutACopyIsUnavailable`, `TestSealVerifiesTheBytesOfEveryFile`, `TestSignatureVerifiesTheFilesAtBothSites`, `TestCheckReadsALargeFileAgain`, `TestRequestBeyondItsBudgetFindsRecentDamage`.
