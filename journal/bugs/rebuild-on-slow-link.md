# N43: a wiped site was never rebuilt on a slow link

**Found by** independent testers of the record channel and of request histories, both models.

**Symptom.** With 256 shards at 150 Mbit/s or less, every shard started its seeding again about every 20 s, and none finished.

**Cause.** All shards asked for a page at once, with a fixed timeout of 3 s. A late page was discarded and requested again behind the others. Six failures deleted all pages.

**Fix.** Between the sites, the timeout of a call on a snapshot or file stream connection counts from the last received byte. A node has 16 pages in flight.
Only refusals, or a peer that is declared destroyed, end an attempt. A shard that waits renews the peer's snapshot.

**Rerun.** `rebuild_never_finishes.py` passes with one attempt per shard: after 41 s with 64 shards at 20 Mbit/s, and 20 s with `--256-shards`.

**Cost.** A call whose handler never answers fails up to 3 s later than before, or later still while its connection receives bytes but no other reply.
A seeding still starts over when a leader changes. `05315de` ignores the renewal, and drops its snapshot after 30 s without a page request.

**Tests.** `TestRebuildCompletesOnSlowLink`, `TestSeedingKeepsItsCursorAndSnapshotWhileAPageIsLate`, `TestQueuedCallBetweenSitesOutlastsItsTimeout`.
