# N24: `export` and `download` replaced a file that appeared meanwhile

**Found by** an independent tester of the Go client and the CLI, a model. Two commands with one path both exited with 0, and one file was gone.

**Cause.** The path was checked before the download, and `rename` replaced whatever was there afterwards.

**Fix.** The file gets its name by `link`, or by `RENAME_NOREPLACE`. Two downloads of the same content both succeed.

**Tests.** `TestFileThatAppearsMeanwhileIsKept` fails without the fix. `TestHiddenFileNeverReplaces` covers the code for file systems without `O_TMPFILE`; NFS and FAT themselves were not run.

**Rerun.** `output_overwritten.py` passes. **Cost.** None.
