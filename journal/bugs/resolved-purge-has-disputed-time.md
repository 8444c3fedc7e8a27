# PE1: a purge by `fork resolve` got a disputed time

**Found by** a model, by reading the fix of [JP9](purge-at-disputed-time-is-backdated.md).

**Symptom.** In a test of one shard, the choice of the branch `purged` took effect while the clocks were disputed. A backup's retention then counts from a time that may be days early.

**Cause.** A resolution is a merge, and only the queue of appends had the check.

**Fix.** Such a resolution waits for a certain and undisputed time.

**Test.** `TestPurgeOfForkGetsNoDisputedTime` fails without the fix.

**Cost.** That choice answers 503 until two locations agree on the time.
