# RV1: a restored takeover voids a step that a later seeding made final (model only)

**Found by** 60,000 walks of the recovery model's scenario `3 faults`, with seed 2.

1. Site b takes over while site a has a tentative step, and copies its disks.
2. Site b loses all disks before site a has ingested the `Takeover`. Its seeding makes the step final, and clients see it.
3. Site a loses its disks too. Site b is restored from the copy, and declares site a destroyed with `--accept-old-disks`.
4. A disk of site a returns. Its merge finds the restored record of the `Takeover`, and leaves the step out.

The operator has confirmed the loss and it is reported, but the merge then releases the last copy of the step.

**Fix.** From cluster version 5, a group that may be an old copy and is still skipping deletes the records of its own takeovers when the peer's group is replaced.
The step then counts as tentative, so it is restored or forks. The mutation `revoked-takeover-is-kept` replays the trace.
