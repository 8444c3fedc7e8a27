# GS1: a backup run that did not complete left no audit record

**Found by** an independent tester of holds and the audit log, a model.

**Symptom.** A run copied 34 envelopes and got SIGINT. The log had no record of its token.

**Cause.** Only the last request, the completion, had an audit rule. An operator's `GET` has none by default.

**Fix.** The reads of shards, records, files and policies share a record `backup` with the detail `read`, per token, hour and site. It has no target, because one per tenant could fill the spool. `fork export` has a record too.

**Tests.** `TestFirstReadOfBackupHasAuditRecord`. It fails without the fix. The finder's script passes, with one record per site.

**Cost.** The first read of an hour at each node waits for the record.

**Alternatives and limits.** At first a 404 left the shared record without an outcome, so every read of a restore into an empty cluster wrote the spool again. It now counts as a success. A run now stores the record of its own reads. `TestBackupKeepsWhatRolledBackClusterHasLost` counts those among the vanished envelopes, and `TestPruneWaitsForRunThatHasStoredOnlySharedFile` pauses at its own envelope instead of the first.
