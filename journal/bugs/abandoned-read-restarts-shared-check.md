# JQ6: readers that gave up restarted the check on which another reader waited

**Found by** an independent tester of the latest fixes, a model. The fix of [JN3](large-reads-block-other-tenant.md) caused it.

**Symptom.** On slow disks, a read of a large envelope took up to 76 s instead of 10 s while other clients read it with a timeout of 2 s.

**Cause.** The shared check ran under the context of the request that began it, and started again when that request ended.

**Fix.** The check ends only with its last waiter.

**Cost.** One goroutine per batch and reader of a record with several batches.

**Test.** `TestAbandonedRequestDoesNotRestartSharedCheck`.
