# N13: a node with a hung disk accepted a revoked token

**Found by** an independent tester of environment faults, a model. 30 s after the revocation, the token still signed an envelope at that node.

**Cause.** A change was written and synced, under the ring's mutex, before it took effect.

**Fix.** A change takes effect in memory at once, and a goroutine of its own stores it. The operator's request is answered only after the write. Seal keys come only from the stored state.

**Test.** `TestOnlySealKeysWaitForAHungWrite`. It holds the new write lock, so it does not compile against the old code; the script shows the failure there.

**Rerun.** `stalled-disk-revocation.py` passes: all six nodes answer 401.

**Cost.** A node whose write fails no longer seals with a key that it could not store.
