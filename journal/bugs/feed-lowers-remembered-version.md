# PD5: reading the feed made a session read go back behind a receipt

**Found by** an independent tester of the clients, a model. The fix of GC4 caused it.

**Symptom.** One Go client signed an envelope, read a feed that was over 10,000 envelopes behind, and then got version 1 from `GetSessionEnvelope` at a site that lacked the signature.

**Cause.** Events shared the cache of receipts. They displaced the receipt's version, and the envelope's old `create` event then entered it again as version 1, which made the read a session read.

**Fix.** Events and list items have a cache of their own. Its versions raise `min_version`, but only a receipt, a record or the caller's version makes a read a session read.

**Cost.** A second cache of 10,000 entries. `GetSessionEnvelope(id, 0)` after an event alone is a fresh read, as in release 0.3.

**Test.** `TestEventsLowerNoVersionOfASessionRead`.
