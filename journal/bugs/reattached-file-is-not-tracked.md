# GC3: `replaces` mishandled a file that was attached again

**Found by** an independent tester of the clients, a model.

**Symptom.** A step attached the version that its party had seen. Depending on its name and precondition, later signers got 409 for good, the completed document lacked a signature, or two signers both replaced the original.

**Cause.** The fold of an envelope's files ignored known content, although clients take the last file of a name for the newest version. And `replaces` equal to `sha256` made its file current, also if the same step had replaced it.

**Fix,** from cluster version 6:

| A step attaches | Result |
| --- | --- |
| Known content under any name | It counts under that name too, so a new file of the name replaces it for files of that name. |
| A file with `replaces` equal to `sha256` | That only checks. |
| Replaced content as the last file of a name whose current version came with `replaces` | 409 `version_conflict` |
| The earlier content of a name that never used `replaces` | It stays replaced. |

The first version replaced such content under all its names, and made the earlier content current again, which caused [HL2 and HL3](reattached-file-changes-current-versions.md).

A 409 now names the successor and its hash. That is the way out for an envelope that release 0.3 has left with a replaced last file. The script passes all three parts.

**Rejected on paper.** Making the re-attached original current in every case drops a signature from the document. Refusing it in every case breaks programs that never use `replaces`,
such as one whose parties attach their own `photo.jpg` in turn.

**What failed.** The history checker still had the old rule, and reported the new 409 in one random schedule, whose workload had attached a popular file again. It now has its own implementation of the new one, with two planted errors.

**Cost.** A program that attaches a stale version under the document's name gets 409. In an envelope that has used `replaces`, every action with a file computes the fold: about 3 ms at the limit of files.

**Tests.** `TestReattachedFileCountsUnderItsNameFromCorrectedRules`, which also pins the results of version 5, and `TestReplacedFileCannotBecomeTheLastOfItsName`.
