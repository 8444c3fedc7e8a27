# PU3: in a catch-up, a signature without files waited for a stalled file channel

**Found by** an independent tester of the fixes, a model. The fix of [the catch-up's burst](catch-up-starves-signers.md) caused it.

**Symptom.** Envelopes from an outage named a template of 400 KB that both sites had. While the file channel stalled during the catch-up, their signatures got 503 `timeout`.

**Cause.** An express copy waited for the push of its owed files, with no timeout below the write's. The push uses the file channel even to learn that the other site has a file.

**Fix.** The express copy waits for the push for at most 1 s.

**Cost.** Such a signature takes 1 s longer than in release 0.3. A file whose push takes over 1 s may again cross twice. The catch-up's longest wait was not measured again.

In the tester's script, the signatures of the first 2 s get `two_site` after 1.1 s. Later ones still got 503, as one did before the fix of the burst, probably because their shards were attached by then.

**Test.** `TestExpressCopyFollowsThePushOfLargeFiles`, with a stalled push.
