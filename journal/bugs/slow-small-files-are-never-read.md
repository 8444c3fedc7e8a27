# PU2: an envelope whose small files were slow to check could not be read (partly open)

**Found by** an independent tester of the fix of [PD6](slow-files-are-never-signed.md), a model.

**Symptom.** With slow disks on all nodes, every read of an envelope with 300 files of 40 KiB got 503 after 3.8 s.

**Cause.** A read's check suspended the request's timeout only if one file exceeded 1 MiB, although the query's own timeout grows with the total size.

**Fix.** The check suspends the request's timeout if the total size exceeds 1 MiB.

**Cost.** If the disks of all holders hang, such a read fails only after the query's timeout of 1 s plus 1 s per MiB.

**Open.** That timeout still applies, so files that are read at less than about 1 MiB/s still give 503. The tester's 300 files of 40 KiB at 60 ms per read do. Counting at least 128 KiB per file, as for a write, would cover them. It was not tried: it would also delay the fetch of a missing file beside a hung disk.

**Tests.** `TestReadWaitsForTheCheckOfManySmallFiles`. `TestReadWaitsForSmallFilesBelowTheMinimumReadRate` is marked as a known bug.
