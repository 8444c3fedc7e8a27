# K5: deleting logs under running nodes loses later writes

**Found by** an acceptance test of `05315de`, by a model.

**How it showed.** After a graceful restart, 20 of 20 `two_site` envelopes answered 404.

**Cause.** Writes and syncs to an unlinked file succeed.

**Fix.** A node watches its files, saves an unlinked one from its descriptor, and stops. See [damaged files](../damaged-files.md).

**Test.** `TestLogsDeletedUnderAllRunningNodesLoseNothing` fails on `05315de`, and passes since 423ab7f. The script assumes that the nodes keep running. A copy that starts them again passes.

**Cost.** The node must be started again.
