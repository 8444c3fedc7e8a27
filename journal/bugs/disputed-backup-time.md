# PC9: a backup at a disputed time froze the backup's age at 0

**Found by** an independent tester of holds and clocks, a model.

**Symptom.** Site a restarted 50 minutes ahead while site b was down, and one backup ran. After the clocks were set, both sites reported an age of 0, so `SerafinBackupOld` could not fire.
A site whose wall clocks were over 1 h ahead of the backup's machine refused every completion.

**Cause.** The site map keeps the greatest start time, and took the disputed one. The backup program computed its requests' deadline by its own clock.

**Fix.** A node records no time after the earliest that any location shows. The requests, which can be repeated at any time, have a deadline that never passes.

**Tests,** which fail without the fix: `TestBackupTimeIsNotAheadOfAnyLocation`, `TestWriteDeadlineHasNotPassedAtANodeWhoseClockIsAhead`.

**Cost.** A site that has started alone records no completion, so its status shows the previous run. During a dispute the age can be too low by the duration of one run.

**Limit.** The note of `backup verify` on the last complete run still shows the greatest start time in the repository.
