# LT1, LT2: the windows of records and pushes did not grow at a long round trip

**Found by** an independent tester of the fixes to transfers, a model. No release has the bug.

**How it showed.** At a round trip of 250 ms, 17 of 47 large creates got 429 on an unlimited link (LT1). At 150 ms, up to 47 of 60 signatures on envelopes with owed files timed out (LT2).

**Cause.** The windows of CU2 and CU6 were the delivered rate times a fixed 250 ms. That rate is itself one window per round trip.

**Fix.** A window lasts at least four base round trips.

**Test.** `TestWindowGrowsOnAnIdleLinkWithALongRoundTrip` fails without the fix. Both scripts of the tester pass, in one run each.

**Cost.** None below a round trip of 62 ms. Above it, others can queue behind more bytes.
