# GB20: `run --follow --repair` never repaired if its first run failed

**Found by** an independent tester of backups, a model.

**Symptom.** Later runs were complete, but the damaged bundle stayed.

**Cause.** The follower cleared its options after the first run, whatever its result.

**Fix.** It clears them after the first complete run. The finder's script passes.

**Tests.** `TestFollowerKeepsRepairingUntilRunIsComplete`.

**Cost.** Such a follower repeats the comparison for as long as no run is complete, as during a fork.
