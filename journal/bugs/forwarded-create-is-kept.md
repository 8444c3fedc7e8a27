# JM4: rows that a client sent only to the surviving site got two envelopes

**Found by** an independent tester of the fix of [TW3](cut-drops-denial-reply.md), a model.

**Symptom.** A bulk send that began at site b was continued at site a, and site b lost site a and the witness. In 3 of 3 runs, 64 to 160 of 12,000 rows had two envelopes. Release 0.3 did the same with the sites exchanged.

**Cause.** Site a forwarded the rows, whose keys were in doubt. The `Detach` of site b kept them, although their only caller was site a, which took over and created them again.

**Fix.** A `Detach` abandons forwarded creates, so they need a grant or are voided. Like [imports](import-abandons-other-creates.md), they take turns with the creates that a `Detach` keeps.

**What remains.** A leader that is elected between the append and the `Detach` does not know which creates were forwarded, and keeps them. That comes from reading, and is a case of [AV3](paused-site-keeps-create.md).

**Cost.** In a link cut without the witness, both sites refuse the forwarded creates that were in flight, until the witness or the link returns. Their receiver cannot tell that cut from its own isolation. Forwarded and other creates of one shard wait up to two round trips for each other.

**Test.** `TestForwardedRowHasOneEnvelopeAfterTheIsolationOfItsReceiver`.
