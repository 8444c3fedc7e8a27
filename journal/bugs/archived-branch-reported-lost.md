# PS1, QE1: a merge relied on a bundle that the site could not serve

**Found by** an independent tester of the fix of [PB9](merge-ignores-archive.md), a model (PS1), and by a developer, a model, who reproduced a suspicion (QE1). Release 0.3 has the symptom of PS1.

**Symptom.** An envelope is completed, archived and evicted. Both sites are restored from earlier snapshots, and then the newest disk returns.

- PS1: the envelope had got another step, so the merge recorded a fork. Both sites raised `files_lost` and stayed `catching_up`, although both archives had the branch's files.
- QE1: the bundle was damaged at both sites, in its manifest or in its files. The merge restored the steps, and an envelope that had been served answered 503, as in [HM3](merge-adds-steps-without-files.md).

**Cause.** The merge counted the files of any bundle that ended with the chain's last step, and read only its manifest. The drain adopts only a bundle of the envelope's terminal chain, and repairs a damaged one only if the other site has the files.

**Fix.** The merge verifies the whole bundle, and counts it only if it is intact and the steps extend the chain. In every other case it copies the files that the envelope's bundles deliver to the hot tier, and then counts only hot files.
If a bundle is damaged, it asks the other site to do the same with its own, from cluster version 6.

**Rejected.** To count a bundle only for an extension, without the copy, brings back PB9 for forks.

**Cost.** A merge reads each such bundle whole. The copied files stay hot until the envelope is archived again, and have a new grace period.
With a damaged bundle, the merge waits for the other site's archive unless that site is gone. Below cluster version 6, its steps stay in the quarantine.

**Tests.** `TestForkWithAnArchivedBranchReportsNoLostFile`, `TestMergeAddsNoStepWhoseBundlesAreDamagedAtBothSites`. `TestMergeTakesTheFilesOfADamagedBundleFromThePeerSite` guards a case that worked before.
