# PR3: one short pause counted as saturated cores

**Found by** an independent tester of the fixes, a model. The fix of [GT8](overload-silences-requests.md) caused it.

**Symptom.** A node on idle cores paused once for 1.5 s. When the link was cut 3 s later, 7 to 12% of its creates got 429, even at 10 creates/s.

**Cause.** Only a delay of 2 s or more counted as a pause. After a shorter one the node admitted only what it had recently finished, which is almost nothing while writes wait for the verdict on a cut.

**Fix.** Admission and the timeout of requests follow a second sum of delays, in which one late tick counts at most 0.4 s. It takes three late ticks to exceed the 0.8 s.

**Failed attempt.** The same cap for the extension of the failure detector's timeouts. Starved nodes then adapted too slowly, and `TestNodesThatShareACoreDoNotKeepReportingEachOtherAsDown` failed.

**Cost.** An overload that begins with one long stall is limited two late ticks later.

**Test.** `TestOnePauseOfAnyLengthIsNoRepeatedDelay`.
