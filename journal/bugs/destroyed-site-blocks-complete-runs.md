# JB5: no run was complete after `declare-destroyed`

**Found by** an independent tester of backups, a model.

**Symptom.** The backup had a `single_site` envelope of the destroyed site. Every run reported it as `unreadable` until that site was rebuilt, so the time of the last complete run stood still.

**Cause.** The survivor answers 503 `origin_destroyed` for such an envelope, which a run took for a failure.

**Fix.** The commands take that answer for an unknown envelope. The run reports it as `vanished`, keeps its bundle, and is complete. The finder's script expected status 0 from the run after a restart, which compares and so reports `vanished`; it passes with the run after that one.

**Cost.** None.

**Test.** `TestRunIsCompleteWithoutEnvelopeOfDestroyedSite`.
