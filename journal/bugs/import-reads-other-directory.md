# GC8: The import read documents from another directory than the manifest

- **Found by:** an independent tester of the clients, a model.
- **Symptom:** With a working directory behind a symbolic link and a path that starts with `..`, the wrong file was imported.
- **Cause:** `filepath.Abs`, `Dir` and `Rel` remove `..` lexically, and the kernel resolves it physically.
- **Fix:** The directory is opened by the path as given. An absolute document path is made relative at its first prefix that is the same file as the directory.
- **Tests** (failed without the fix, pass with it): `TestParentOfALinkedWorkingDirectoryIsPhysical`.
- **Rerun of the tester's case:** The import stored the file of the manifest's directory.
- **Cost:** One `stat` per element of an absolute path's prefix. A repeat of the command reports an earlier wrong import as `changed`.
