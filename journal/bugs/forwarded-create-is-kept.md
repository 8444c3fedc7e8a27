# JM4: rows that a client sent only to the surviving site got two envelopes

**Found by** an independent tester of the fix of [TW3](cut-drops-denial-reply.md), a model.

**Symptom.** A bulk send that began at site b was continued at site a, and site b lost site a and the witness. In 3 of 3 runs, 64 to 160 of 12,000 rows had two envelopes. Release 0.3 did the same with the sites exchanged.

**Cause.** Site a forwarded the rows, whose keys were in doubt. The `Detach` of site b kept them, although their only caller was site a, which took over and created them again.

**Fix.** A `Detach` of site b abandons forwarded creates, so they need a grant or are voided. Like [imports](import-abandons-other-creates.md), they take turns with the creates that a `Detach` keeps.

**What remains.** Site a keeps forwarded creates, as in release 0.3. If it loses site b and the witness, the rows in flight from site b get two envelopes, which the feed reports.
That is a case of [AV3](paused-site-keeps-create.md). The same after an election at site b was [PF7](election-keeps-forwarded-create.md).

**What failed.** The first fix applied to both sites, and [stopped creates in a cut](forwarded-create-is-refused.md) that release 0.3 accepted.
By reading, site a cannot abandon them and keep one when its client returns: it reports the abandonment to site b in a one-way cut, and the rules of both sites take that report as final.

**Cost.** In a link cut in which site b has no grant, both sites refuse the creates in flight that site a has forwarded. That is the rest of TW3. Forwarded and other creates of one shard wait up to two round trips for each other at site b.

**Tests.** `TestForwardedRowHasOneEnvelopeAfterTheIsolationOfSiteB`. `TestForwardedRowHasOneEnvelopeAfterTheIsolationOfSiteA` is expected to fail.
