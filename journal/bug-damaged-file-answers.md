# K15: wrong answers when every copy of a file is damaged

**Found by** an earlier tester, a model.

**Symptom.** The download answered 404, the envelope could be sealed, and its record was served for a minute if the file exceeded 1 MiB. The docs stated this as a limit (W9).

**Cause.** Steps trusted the index, and a check of a large file was reused for a minute.

**Fix, in part.** `423ab7f` made the download, the seal and all actions after a known loss answer 503. Now each read of a record also reads its large files again, for about 0.3 s per node, enough for 256 MiB.

**Cost.** A record's read takes as long as reading its documents, up to that budget. It was not measured.

**Still open.** Files beyond the budget, and one whose last check took over 1 s, rely on a check of the last minute. An envelope can have 125 GiB, which no request can read within its 4 s.
The last test below shows it, and is expected to fail. A signature that does not seal still gets `two_site` until a read or the scrub has found the damage; its receipt covers only its own files.

**Tests.** `TestReferencedFileWithoutACopyIsUnavailable`, `TestSealVerifiesTheBytesOfEveryFile`, `TestCheckReadsALargeFileAgain`, `TestRequestBeyondItsBudgetFindsRecentDamage`.
