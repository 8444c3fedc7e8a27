# GB16: one unreadable object stopped `restore --skip-damaged`, `verify` and `run --repair`

**Found by** an independent tester of backups, a model.

**Symptom.** MinIO answered 503 for a bundle with a changed bit. No command got past it, and none of 40 intact envelopes was restored.

**Cause.** Every read error other than an absence counted as a failure of the whole store.

**Fix.** An object is *unreadable* if five attempts in 4 s yield no byte, the store then serves another object, and a sixth attempt fails too. Readers treat it as damaged, and a repair may write its replacement. A repair never gives it up: it keeps an unreadable checkpoint, segment, mark or policy, and fails. The finder's script passes.

**Rejected on paper.** Counting it as proven damage would let a throttled read empty the checkpoint or erase a hold.

**Tests.** `TestUnreadableObjectCostsOnlyWhatItHoldsAndIsNotGivenUp`.

**Cost.** A read from a store that is down fails 4 s later.
