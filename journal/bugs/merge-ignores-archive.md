# PB9: a merge left out completed envelopes whose files were only in the archive

**Found by** an independent tester of files, cleanup and erasure, a model. The fix of [HM3](merge-adds-steps-without-files.md) caused it; release 0.3 does not have it.

**Symptom.** Envelopes were completed, archived and evicted, and both sites were restored from earlier snapshots. When the newest disks returned, those envelopes stayed `sent` or missing.
The status said that neither site had their files, which left only `site acknowledge-loss`.

**Cause.** After a reported loss a step needs its files. The lookup finds an archived file only through a locator, which the envelope gets only after its steps are back.

**Fix.** Before it leaves out a step, the merge lists the envelope's bundles. The files of a bundle that ends with the chain's last step count as present, and the drain then adopts it.
[PS1 and QE1](archived-branch-reported-lost.md) changed the rule for every other bundle. While the archive fails, the replica counts as unmerged.

**Cost.** One listing and one read of a bundle for each such envelope and replica. After a loss, a failing archive delays the merges of replicas that have steps without hot files.

**What remains.** A merge asks the other site only for a damaged bundle. If its own archive has no bundle of the envelope, the steps need a disk of the other site, or a copy of the file by upload.

**Test.** `TestMergeRestoresStepsWhoseFilesAreOnlyInTheArchive`.
