# GS3: signed documents of purged envelopes blocked all signers

**Found by** an independent tester of holds and quotas, a model.

**Symptom.** At half of its quota, a tenant's signers got 403 for the whole grace period, after it had purged eight signed envelopes.

**Cause.** The meter looked uploads up only when it was about to refuse. A file that a step had listed and a purge released was then found unreferenced.

**Fix.** One rule for GS3, GC7, GS20, GS18 and GS2: the files of an open envelope are not metered, so the second allowance is deleted. A node reads the envelope's status beside the upload, and waits for it only if it might refuse.
Doubt means acceptance. A file for an unknown, purged or terminal envelope counts as a plain upload, so naming an envelope is no way around the allowance; an action then gets the envelope's error instead of 403.
For plain uploads, nodes also report the files that steps list to the meter.

**Rejected.** Exempting every upload that names an envelope: any well-formed id would have lifted the limit.

**Cost.** For a tenant with a quota, one session read per upload for an envelope. Unlisted files of an open envelope are bounded only by what it could list, 125 GiB per node.

**What went wrong on the way.** The first tests set the quota of another tenant than their client's, and four of them passed without checking anything. Running them on the old code is what shows such a mistake.

**Tests.** `TestUnlistedFilesOfAnOpenEnvelopeRefuseNoSigner`, `TestUploadsForAnEnvelopeThatIsNotOpenFillTheAllowance`, `TestDocumentOfAPurgedEnvelopeIsNoUnreferencedUpload`. The finder's script passes.
