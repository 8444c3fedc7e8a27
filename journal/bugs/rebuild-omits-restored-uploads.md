# GF9: a rebuild left out `two_site` uploads inside their grace period

**Found by** an independent tester of the file channel, a model.

**Symptom.** The nodes of site b were wiped in turn, and then two were restored from backups that had all files. After a wipe of site a, neither site served any of 20 uploads, with `in_sync` and no finding.

**Cause.** A repaired copy has the origin confirmed. The restore watermark spared only recent copies of the origin upload, so one confirmed copy remained, which is no proof. A rebuild copies no file without a proof or a reference.

**Fix.** The watermark exists because a restore brings back copies that their node has deleted. A node deletes no copy inside that copy's grace period, whatever its origin, so such a copy now keeps its origin. A repaired copy is never older than its upload, so this covers the upload's whole grace period.
Two further ways to lose a proof are closed. The real age of a copy counted all downtime since the store's creation, and now counts only that [since the copy](wrong-clock-revives-purged-file.md). And a repair from a single confirmed copy takes the peer site's proof, if a copy at its own site is inside the grace period and so keeps both sites from deleting.

**Rejected.** Copying uncertain files in a rebuild. They would answer 503 at both sites all the same, and purged documents would spread. For carried upload ages, see [GF3](replaced-nodes-revive-purged-files.md).

**Tests.** `TestRebuildKeepsAnUploadWhoseCopiesWereRepairedAndRestored` and `TestRepairFromOneConfirmedCopyTakesTheProofOfThePeerSite` fail without the fix. In the tester's script both sites serve 20 of 20.

**Cost.** One round trip to the peer site, of at most 2 s, for a repair of uncertain files.

**What remained** is [JF4](repairs-lose-proof-of-upload.md).
