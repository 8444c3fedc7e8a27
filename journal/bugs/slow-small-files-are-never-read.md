# PU2: an envelope whose small files were slow to check could not be read

**Found by** an independent tester of the fix of [PD6](slow-files-are-never-signed.md), a model.

**Symptom.** With slow disks on all nodes, every read of an envelope with 300 files of 40 KiB got 503 after 3.8 s.

**Cause.** A read's check suspended the request's timeout only if one file exceeded 1 MiB. The query's own timeout grew only with the total size, although each file takes at least one access to the disk.

**Fix.** As for a write, each file counts as at least 128 KiB, and the check suspends the request's timeout if the total exceeds 1 MiB. That additional wait ends with the first negative answer, so it does not delay the fetch of a missing file beside a hung disk.

**Cost.** If the disks of all holders hang, a read of more than eight files fails only after 1 s plus 1 s per counted MiB. A node finishes the check of such files although the request has ended.

**What remains.** Disks that take longer than 125 ms per file, or 1 s per MiB, still give 503. Below cluster version 6 a node abandons the check of small files after 2 s.

**Tests.** `TestReadWaitsForTheCheckOfManySmallFiles`, `TestReadWaitsForSmallFilesBelowTheMinimumReadRate`.
