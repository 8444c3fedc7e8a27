# HM3: a returned disk made served envelopes unreadable

**Found by** an independent tester of member changes and recovery, a model.

**Symptom.** Site a signed alone, and was declared destroyed and rebuilt. One of its five disks turned up. After the merge, 7 of 40 envelopes with a `two_site` signature answered 503 `file_unavailable` at both sites, for good.
They could not be read, voided or purged.

**Cause.** The fix of [RE1](merge-drops-step-without-file.md) restores every step that may have been acknowledged, and lets its file become owed. In a site of over three nodes, most files of a disk's steps are on other disks,
which may never return. Only a declaration removes such a step, and none is possible once the other site answers.

**Fix.** After a reported loss the envelope is served without those steps already, so a merge adds a step only if a site has its files. The replica stays in the quarantine, and is compared again after 20 times the duration of a pass, and at least 1 s.
That keeps what RE1 protected: the step is restored when the next disk or an upload brings its file. Such a replica holds up no other merge, is reported as `quarantine_awaits_files`, and is deleted only by `site acknowledge-loss`.
Without a reported loss nothing changes, because the shorter envelope has never been served. The script reads all 40 envelopes.

**Rejected on paper.** Storing the step as a branch step would make every later merge take it for stored. Letting `accept-lost-files` cut the chain back leaves the envelopes at 503 until an operator acts, and does not prevent the forks of [HM2](merge-undoes-declaration.md).

**Cost.** Cleanup waits for the kept replica. A party can sign again before the file returns, which then forks the envelope. A merge after a loss makes one lookup per missing step with files.
An envelope that release 0.3 has already extended stays a reported lost file.

**Tests.** `TestReturnedDiskRestoresEachStepOnlyOnceItsFileIsBack`. `TestReturnedDiskRestoresAStepWhoseFileArrivesLater` waited for the file to be owed, and now waits for the replica to be kept; its final check is the same.
