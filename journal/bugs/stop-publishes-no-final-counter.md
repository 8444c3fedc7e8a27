# PH6: a graceful stop publishes no final counter

**Found by** a developer, a model, from a [flaky test](refuting-voter-is-not-counted.md).

**Symptom.** Rarely, no observer had the final counter of a node that was stopped gracefully. After a reboot it then waited as after a power loss.

**Cause.** Nothing is published while the history is unsaved. The reply to an earlier call could change the history during the last save, and the stop made only one attempt.

**Fix.** The stop saves and prepares again until it has a publication. Only the calls in flight can change the history, so that ends.

**Test.** `TestStopPublishesFinalCounterIfHistoryChangesDuringItsSave` fails without it.

**Cost.** One more sync in such a stop.
