# GK5: a site that restarted alone refused session reads of its new envelopes

**Found by** an independent tester of records, a model.

**Symptom.** Both sites lost power, and site a returned. It created envelopes and served default reads of them, but every session read got 503 until site b returned.

**Cause.** An unconfirmed or held shard refused session reads before it looked at the envelope.

**Fix.** In that state a session read is a default read, with the same admission. That deletes the special case. The script passes.

**Cost.** None for a read that worked before.

**Tests.** `TestSiteThatRestartsAloneServesSessionReadsOfItsNewEnvelopes`. `TestHeldShardRefusesSessionReads` expected the refusal of an envelope that the hold does not cover.
Its successor checks both holds on envelopes that they cover, and expects an answer for that one.
