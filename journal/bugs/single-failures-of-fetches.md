# PW1, PW2: two single failures around fetches

**Found by** the test suite, once each. Each was reproduced with the same message, but the original runs left no trace that would prove the same cause.

## A deleted file was called lost (PW1)

**Symptom.** In `TestGrowingAndShrinkingFailsNoRequest`, one signature got 503 "neither site has an intact copy of file ...; upload it again" after 0.34 s.

**Cause.** The signature named by hash an unreferenced file whose grace period had ended. The home's site had deleted it. The receiver still found and pinned it, but a pin holds for one epoch,
and the next cleanup round deleted the file while the home waited for it. The shard takes every file that neither site has for lost. No data was lost. Moves only cancel rounds, so that the sites delete at different times.

**Fix.** The shard marks that failure of an action as not applied, if no attempt can still apply. The receiver then searches for the named files again. If one has been deleted, it repeats the operation with that finding, and the answer is 422 `file_not_found`.

**Test.** `TestForwardedSignatureThatRacesTheCleanupOfItsFileReportsNoLoss`. Without the fix it got that 503 after 0.32 to 0.39 s.

**Cost.** A write that fails for a lost file searches once more for the files that it names.

**What remains.** By the code, a bulk send can get that 503 if a whole round falls between its pin and its first row. Its repeat gets 422. A delay of 300 ms inside the site did not reproduce that. Nor did 540 bulk sends across the round of their documents, with delays of 1 to 101 ms.

## A fetch on a new cluster found too few nodes (PW2)

**Symptom.** `TestOlderFlightIsNoProofOfAbsence` failed with "too few nodes answer for file". 12 of 300 runs of it and of a similar test did.

**Cause.** The tests' cluster started its nodes one by one. Node b1 dialed b2 and b3 before they had an address, and after a failed dial the transport fails the calls of that channel for 50 ms. A fast test reached the pin of its fetch in that time.

The search for that found a second way to this message, in the store. The renewal that [PB6's fix](fetch-revives-purged-file.md) added waits for a sync, but has the 2 s of a lookup, and it also served as the pin. So a slow disk failed a fetch whose file was already durable.

**Fix.** All nodes of the tests' cluster listen before the first one starts. In the store, a file whose renewal fails is pinned without one, which needs no sync. Cleanup confirms its copies if the renewal never applies.

**Tests.** The finder, in 300 runs. `TestFetchSucceedsIfItsRenewalOutlastsTheQueryTimeout`.

**Cost.** One more query after a failed renewal.
