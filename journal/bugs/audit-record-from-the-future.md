# PE2: `audit list --since` omitted a record with a disputed time

**Found by** a model, by reading the uses of the agreed time.

**Symptom.** In a test of the log alone, a record was spooled while its site's clocks were a day ahead, and delivered after their correction. A list since the record's own time lacked it.

**Cause.** `--since` uses the index of the times of delivery, and allows for one hour of difference.

**Fix.** A record that is over 30 minutes ahead at its delivery waits for an undisputed time. If it is still ahead, it gets that time, which its operation cannot have followed.

**Test.** `TestRecordFromTheFutureIsListedSinceItsTime` fails without the fix.

**Cost.** Such a record stays in the spool during the dispute.

**Limits.** A record that is delivered during the dispute keeps the wrong time, like [a step](disputed-step-time-ends-deadlines.md), and is listed by that time. No process knows the right one then,
and refusing the operation would block the commands that end an outage.
