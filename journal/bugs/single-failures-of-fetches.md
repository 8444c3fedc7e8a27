# PW1, PW2: two single failures around fetches (open)

**Found by** the test suite, in one of three full runs. Neither was reproduced, and neither cause is known. Each test is allowed to fail with that message only.

**PW1.** In `TestGrowingAndShrinkingFailsNoRequest`, with no fault, one signature of 1,865 operations got 503 "neither site has an intact copy of file ...; upload it again" after 0.34 s.
The history checker found no violation, so the message was probably false.

**PW2.** `TestOlderFlightIsNoProofOfAbsence` failed after 10 s with "too few nodes answer for file", on a cluster that had just started.

**Left to try.** The fixes of [PB6 and PB8](fetch-revives-purged-file.md) and of PM5 changed fetches shortly before. Run both tests many times under load with and without them.
For PW1, look first at a fetched copy that is still unconfirmed while its file group moves.
