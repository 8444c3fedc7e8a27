# CI15: the checker counted a forwarded create at one site only

**Found by** the test suite: `TestRollingUpgradeUnderLoadWithFailover/mixed_sites` failed one of four runs on a busy machine.

**How it showed.** Two attempts of one create, both sent to site a, made two envelopes while the cluster version was 1.

**Cause.** One attempt had `Serafin-Tried-Other-Site`. Version 1 has no denials, so site a forwarded it for site b to append. The other attempt reached a node of `05315de` at the same time,
and site a appended it. That is K16, which the rules of version 1 have, and which the test allows in `one_envelope_per_key`. The weaker check `idempotency` reported it, because it did not count site b.

**Fix.** `idempotency` counts such an attempt at both sites if the history has `StartsAtInitialVersion`, which only that test sets. `one_envelope_per_key` still reports the duplicate.

**Rejected.** The leader could remember forwarded keys. The opposite order would still make two envelopes, and only the replicated withdrawal of version 2 prevents that.

**Test.** `TestDuplicateOfAForwardedCreateCountsAsOneOfBothSites`.

**Cost.** The rolling upgrades from version 1 accept this duplicate, also after the version has risen.
