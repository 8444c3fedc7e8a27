# K24: the file of a rejected request was not counted as owed

**Found by** a model that read the code; reproduced by an independent tester of the file channel, a model.

**Symptom.** After a 409 and a successful retry during an outage, site b lacked the file and reported `files_owed` 0.

**Cause.** Only the request that first brings a file to a site counts it, and that request had no log entry.

**Fix.** During an outage, the new file of a refused request is logged like a plain upload.

**Rerun.** `owed-file-not-counted.py` passes.

**Cost.** The returning site also fetches files whose request was never repeated. The count can still be off by a file whose node died, or got no answer from the shard,
between the upload and the step. The state is `catching_up` either way.

**Tests.** `TestFileOfARejectedRequestCountsAsOwed`.
