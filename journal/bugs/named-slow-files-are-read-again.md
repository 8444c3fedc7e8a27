# PU1: each repeat of a write that names slowly readable files reads them again (open)

**Found by** an independent tester of the fix of [PD6](slow-files-are-never-signed.md), a model.

**Symptom.** All disks were slow, so that 100 stored files took about 4 s to read. With 5 s between repeats, three writes had no receipt for 77 s or more: a create that names such files, the repeat of a create from an outage, and a signature that names them at the other site. With 1 s between repeats they succeeded after 12 to 20 s.

**Cause,** by reading. `confirmReferences`, the pieces of an express copy, and probably `pinOperationFiles` check files without a check id. Only `sitePins` carries their result over, for 1 s. `ensureStepFiles` has no id either, and was not tested.

**Open.** No fix was attempted. These checks need the write's check id.

**Test,** marked as a known bug. `TestRepeatsOfAForwardedSignatureReuseTheCheckOfItsStoredFiles` covers the signature.
