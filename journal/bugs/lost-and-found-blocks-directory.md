# GX7: the root of an ext4 file system could not be an archive or a repository

**Found by** an independent tester of object stores and other outside systems, a model.

**Symptom.** `archive attach`, also with `--replace`, and `backup init` failed with "open .../lost+found: permission denied".

**Cause.** The listing of a directory store entered every directory.

**Fix.** The store, which archives and repositories share, ignores the top-level directories `lost+found`, `.snapshot` and `.zfs`. The finder's script passes for all three commands.

**Tests.** `TestDirectoryStoreIgnoresDirectoriesOfFileSystem`.

**Cost.** None.
