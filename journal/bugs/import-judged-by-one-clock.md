# PP4: one wall clock decided whether an import was in the future

**Found by** an independent tester of holds and clocks, a model, by reading.

**Symptom.** A node whose clock was behind gave a final 400 to a valid import. One whose clock was ahead accepted a future one.

**Cause.** The parser used the node's wall clock.

**Fix.** `ended_at`, which is an import's latest time, is compared with the latest time that any location may be right about. If it is later and the time is uncertain, the answer is 503.

**Test.** `TestImportIsComparedWithTheAgreedTime` fails without the fix.

**Cost.** During a dispute of the clocks, an import from the future gets 503 instead of 400, or is accepted if one location's time has reached it.
