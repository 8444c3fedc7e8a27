# N44: a signer's retries sent an envelope's files again and again

**Found by** an independent tester of the API, a model.

**Symptom.** During a file catch-up, every signature on an envelope with 75 documents of 400 KB got 503, and the catch-up stood still.

**Cause.** A push sent files of up to 1 MiB without asking whether the peer had them, so each attempt sent all 30 MB and timed out.

**Fix.** A node pushes at most 256 KiB at a time without asking. It has 2 MiB of other small files and four large ones in flight.
A push does not time out while it is queued and has a waiter, or while its connection receives bytes.

**Rerun.** `signature-with-many-files-starves-catch-up.py` passes: the first attempt is `two_site`, the other tenant has no failure, and the site is `in_sync` after 56 s.

**Cost.** One more round trip for a push over 256 KiB. By calculation, a node pushes small files at up to 70 MB/s at a round trip of 30 ms. Pushes wait in arrival order, whatever their tenant.

**Test.** `TestEnvelopeWithManyOwedFilesIsSignedOnSlowLink`.
