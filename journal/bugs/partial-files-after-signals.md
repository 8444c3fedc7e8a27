# N34: SIGPIPE and SIGHUP left partial files

**Found by** an independent tester of the Go client and the CLI, a model. `download | head -1` and a closed terminal left hidden files with document bytes.

**Cause.** Both signals ended the process before it could remove its temporary files.

**Fix.** The temporary file has no name (`O_TMPFILE`), so no signal leaves it. SIGHUP interrupts an envelope command as SIGTERM does, and a closed pipe is an error.
If a receipt cannot be printed, the error holds it.

**Tests.** `TestCommandsInScripts/SignaledExport` and `/ClosedPipe` fail on `05315de`.

**Rerun.** `partial_files_left.py` waits for a named temporary file. A copy that waits for the process's open file instead passes.

**Cost.** `list | head` can print "broken pipe". The commands need `/proc`. Without `O_TMPFILE`, as on NFS, SIGKILL still leaves a hidden file.
