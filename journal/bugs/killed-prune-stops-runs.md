# GB8: a killed prune stopped all backups until `unlock`

**Found by** an independent tester of backups, a model.

**Symptom.** Each run exited with 1 after `--retry-timeout`, and stored nothing. A restore failed in the same way.

**Cause.** No shared lock was granted beside an exclusive one, and no command can tell a killed prune from a paused one.

**Fix.** A run needs the exclusion for one thing: a prune must not delete a shared file between the run's check of it and its bundle. So after the timeout a command takes its shared lock beside the exclusive one, and a run then stores all files inside its bundles. A process waits once for each such lock, and returns to sharing when that lock is gone. A restore continues as on a read-only repository, where a prune can fail an envelope but not falsify it. The finder's script passes.

**Rejected on paper.** Breaking the lock after a timeout lets a paused prune delete a file that a new bundle needs. Correcting the manual leaves the backups stopped.

**Tests.** `TestRunBesideKilledPruneStoresSelfContainedBundles` pauses a prune after its decision to delete a shared file, stores envelopes with that file, and resumes it.

**Cost.** Until `unlock`, each new bundle has its own copy of a shared document, and keeps it. A run without `--follow` first waits for the timeout.
