# GE9: The status has no critical finding while all shards are in doubt

**Found by** an independent tester of edge cases, a model.

**Symptom.** Every read of the only running site got 503, and the status had only warnings and "Serving 12 of 12 shards".

**Cause.** `shard_in_doubt` was always a warning, and the row subtracted only empty and halted shards.

**Fix.** The finding is critical, as in `explain` and in the alert. The command and the page subtract shards in doubt. A delay was rejected: requests fail during a normal restart too. `shards_unavailable` keeps its documented meaning.

**Tests.** `TestShardsInDoubtAreCriticalAndDoNotCountAsServing`. The tester's script passes, with "Serving 0 of 12 shards".

**Cost.** A shard that refuses only some envelopes does not count as serving either.
