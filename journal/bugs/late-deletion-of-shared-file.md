# PF1: a delayed deletion of a shared file damaged later bundles

**Found by** a model, by reading the work on release 0.4. Another model reproduced it in virtual time.

**Symptom.** The store failed a prune's `DELETE` of a shared file, and applied it after a run had stored new envelopes with that file. `verify` and `restore` found them damaged.

**Cause.** The prune released its lock although a request had an unknown outcome, as in [JB4](late-checkpoint-write.md).

**Fix.** A record under `root-deletions/` precedes each batch, and names its shared files. It stays for a day unless every request has succeeded, including those that the S3 library repeats. Runs store those files inside each new bundle.
The record precedes the requests, so it also covers a prune that is killed.

**Cost.** One write and one deletion per batch, and one listing per lock of a run that meets a shared file. After a failure, up to 1,024 files are not shared for a day. A run of release 0.3 ignores the record.

**The other delayed writes,** by reading. A late lock stays like that of a killed command, and the next prune names it. A late `identity` has another id or an earlier generation, so the nodes report `archive_failing` and write nothing.

**Tests.** `TestLateDeletionOfSharedFileCostsNoEnvelope`, `TestRepeatedDeletionOfRootIsRecordedUntilItExpires`.
