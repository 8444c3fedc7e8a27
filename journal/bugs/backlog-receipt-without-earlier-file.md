# CI4: two_site for a backlog step while the peer lacked an earlier file

**Found by** a full CI run on a busy machine: `TestStepIsNotTwoSiteWhileThePeerLacksAnEarlierFile` got `two_site` once, for an action that spanned the end of an outage.

**Cause.** From the logs' timing and the code: the step was appended while detached, so the log delivered it without a gate. The home then asked the peer only for the files since
the last gated step. The peer adds an envelope's doubtful files to such a request, but took the envelope from the express copy, and a step that is already mirrored has none.

**Fix.** Every such request names its envelope. It costs one key per request.

**Test.** `TestReceiptOfAMirroredBacklogStepCoversDoubtfulEarlierFiles` forces that order, and fails without the fix. The process test then passed 10 of 10 runs, which proves little for so narrow a race.
