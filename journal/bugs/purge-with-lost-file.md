# CC2: `purge` could not purge an envelope whose file is lost

**Found by** an independent tester of the clients and the monitoring, a model.

**How it showed.** With every copy of a document damaged, `serafin purge` exited with 503 `file_unavailable` on every run. `curl` and the CLI of `05315de` purged the envelope.

**Cause.** Since the fix of CL4 the command reads the record first, and a read needs every file.

**Fix.** After that answer the command sends the purge, and the server checks the status.

**Test.** `TestOnlyAnUnavailableFileLetsPurgeSkipItsRead` fails without the fix. The tester's steps on a real cluster now purge the envelope.

**Cost.** The read is first retried for `--retry-timeout`. For such an envelope, CL4 is reported as an unknown outcome instead of being prevented.
