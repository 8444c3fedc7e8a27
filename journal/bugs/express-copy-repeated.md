# N45: the express copy of a large envelope was sent again whole

**Found by** independent testers of the API and of request histories, both models.

**Symptom.** During a catch-up, a signature on an envelope with 24 MiB of steps never succeeded, slowed the catch-up twentyfold, and failed another tenant's creates.

**Cause.** Each attempt sent all missing steps in one call of 3 s, on the connection of probes and forwarded requests. A late confirmation was discarded.

**Fix.** An envelope has one call in flight, of about 256 KiB, which its operations share. Its confirmation counts after they have ended.
A copy over 16 KiB uses the connection, the limit and the timeout of [seed pages](rebuild-on-slow-link.md).

**Rerun.** `signature-on-large-envelope-starves-catch-up.py` passes: the third attempt is `two_site`, and no other request fails.
`express_copies_starve_catch_up.py` had no failure on other shards in two runs, but met its limit of 20 s for `in_sync` only once (16 s and 27 s, at a load average near 100).
Its control, without the trigger, took 20 s and 24 s, 21 s before this fix, and 6 s on `05315de`. That slower record catch-up was not examined.

**Cost.** During a catch-up, concurrent steps of one envelope wait up to one more round trip, and a copy takes a round trip per piece. An attempt still gets 503 after 3.4 s; the next continues.

**Test.** `TestExpressCopyOfLongEnvelopeCompletesOnSlowLink`, which also destroys the sender and reads all steps at the receiver.
