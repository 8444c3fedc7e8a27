# K48: data directories were created without a sync of their parents

**Found by** a model that read the code.

**Symptom.** On a file system that drops unsynced entries, a witness directory with new ancestors was gone after a crash. No real power loss was tried.

**Cause.** `423ab7f` had fixed `datadir` and `pack`. The witness synced only the last parent, and the roster and the cluster version used `os.MkdirAll`.

**Fix.** All three use `atomicfile.CreateDirectory`, which now also handles a trailing slash. It costs one sync per new directory.

**Tests.** `TestNewDirectoryAndItsAncestorsSurviveAPowerLoss`.
