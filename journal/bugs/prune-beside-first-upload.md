# JB9: a prune gave up a bundle seconds after the purge

**Found by** an independent tester of backups, a model.

**Symptom.** One run uploaded the first bundle of an envelope slowly. The envelope was purged, a second run stored the tombstone, and a default `prune` started. `export` then refused the envelope, and the next prune deleted its bundle.

**Cause.** A tombstone without bundles was due at any age. The prune took that from a listing that preceded its lock, and wrote `pruned` without listing again. It also erased the envelope's unfinished uploads without the lock.

**Fix.** `--keep-purged` applies to every tombstone. Under the lock the prune lists the envelope again, and leaves it to the next prune if its objects have changed.

**Cost.** One listing per pruned envelope. Each prune reads the tombstones without bundles until they are due.

**Test.** `TestPruneKeepsBundleThatIsUploadedDuringIt`.
