# GV2: the temporary file of a large bundle filled the disk, and nodes exited

**Found by** an independent tester of the archive, a model.

**Symptom.** With 248 MiB free, an envelope of 390 MiB made one leader after another exit, until the site had no quorum.

**Cause.** A bundle over 4 MiB was written in full to the spool directory, without a check of the free space.

**Fix.** Each write is charged like an upload, and needs twice the reserve to be free. After a refusal or an error the bundle drops its file, and produces its bytes from the envelope's files again for each pass: the hash, the checksum of the upload, and the upload. Each pass verifies their SHA-256.

**Rejected or failed.** Failing the bundle at the reserve. It would never be archived, and each repeat would make the node refuse uploads, although archiving is the remedy for a filling disk.

**Tests.** `TestLargeEnvelopeIsArchivedWithoutSpaceForItsBundle`, `TestRefusedSpoolWriteGivesTheSameBundle`.

**The finder's script.** No node exits, and at least 63 MiB stay free with a reserve of 32 MiB. Only the script fills a real disk: without the fix, the first test fails because a virtual node has no spool directory.

**Cost.** On a nearly full disk a large envelope is read up to four times, over the link if this site lacks it.
