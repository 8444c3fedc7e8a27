# JB1: a closed connection ended a backup command

**Found by** an independent tester of backups, a model.

**Symptom.** MinIO was down for 15 s behind HAProxy in TCP mode. `restore --all --retry-timeout 60s` ended unfinished, and left its lock.

**Cause.** The S3 library replaces the EOF of a closed connection by text, which was not recognized as transient. The first read of `repository.json` preceded the setting of the timeout, and the requests for a lock ended after 30 s.

**Fix.** Every failure before a response is transient, except an untrusted certificate and a wrong scheme. The retry timeout applies from the first request, and to locks.

**Cost.** A wrong `endpoint` is reported after the retry timeout. An interrupted command can wait that long for the release of its lock.

**Test.** `TestClosedConnectionsAreRetried`.
