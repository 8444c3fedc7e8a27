# N36: one large upload ends a nearly full node

**Found by** an independent tester of the file channel, a model.

**How it showed.** One `POST /v1/files` per node took three disks to zero bytes, and all three nodes exited. A large `PUT` on full disks got `no_quorum`.

**Cause.** The spool stopped only at ENOSPC. The failure of a streamed segment crosses the network as text, so its sender did not recognise a full disk.

**Fix.** Each write of the spool and of a streamed pack checks the reserve, and counts the other running writes as used space. The sender compares the text.

**Tests.** `TestSpoolLeavesTheReserveFree`, `TestStreamedUploadToFullDisksReportsDiskFull` and `TestRunningWritesCountAsUsedSpace` fail with the fix taken out. The tester's script passes: three times 503 `disk_full`, and no exit.

**Cost.** One `statfs` per spooled segment. A full node refuses a large `POST` although other replicas have space.
