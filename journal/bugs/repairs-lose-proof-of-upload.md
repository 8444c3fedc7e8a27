# JF4: an upload lost its proof through repairs in a cut

**Found by** a developer, a model, who tried what the fix of [GF9](rebuild-omits-restored-uploads.md) had left open.

**Symptom.** In virtual time, one holder of an unreferenced `two_site` upload was wiped and repaired. In a cut the other two were wiped, and then the other site was lost. The site had three copies, and answered 503.

**Cause.** A repaired copy had the origin confirmed and the time of its repair, so it proved nothing alone.

**Fix.** From cluster version 6, a repair asks the other nodes of the group for the age of the upload. If each has a recent upload or certainly never held the file, the copy gets the origin upload and the lowest of those ages, counted from before the call.
Any other answer could hide a later upload, whose grace period the copy would cut short. The copy is then confirmed, as before.

**Rejected.** Storing the copy as a new upload and renewing the others. Erasure exempts recent uploads, so it would report a purged file as erased.

**Test.** `TestUploadKeepsItsProofThroughRepairsInACut` fails without the fix.

**Cost.** Up to four calls inside the site per page of repaired files.

**What remains.** Two copies that are lost together are repaired as confirmed. If the third copy and one of those are then lost in a cut, and the other site too, the file answers 503 until it is uploaded again.
