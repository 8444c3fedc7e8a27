# FN1: an old replica restores a withdrawn create after its site is lost (model only)

**Found by** a long search of the recovery model. It has not been shown on processes. The model of `fa3a08f` has the same counterexample.

**How it showed.** Invariant 6 fails in the scenario `2 faults`.

1. Both sites append a create with one key. Site b copies a disk, and then withdraws its create.
2. Before site a has mirrored that, b detaches, gets a grant, quarantines the old copy, and loses all three current disks.
3. Site b is seeded, with a report of possible loss. The merge restores the withdrawn create as a second envelope.

**Cause.** Only the lost disks recorded the withdrawal. The remaining copies look the same if b had detached first and acknowledged its create, which must then be restored.
So the merge appears to be right, and the invariant too strict. Neither was changed, and the default walks do not reach this trace.
