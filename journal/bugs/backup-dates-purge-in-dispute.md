# PE4: a backup run gave a purge a disputed time

**Found by** a model, by reading the fix of [JP9](purge-at-disputed-time-is-backdated.md).

**Symptom.** A cluster had lost an envelope, and got its tombstone from another repository. A run while site a was 2 h behind dated the purge by that time, and a prune with a retention of 1 h deleted the envelope at once.

**Cause.** A purge without a feed row gets the time of the run, which was the cluster's best guess.

**Fix.** The cluster reports whether its time is disputed. The run then leaves such an envelope pending, and a later run stores its tombstone.

**Test.** `TestBackupGivesNoPurgeADisputedTime` fails without the fix.

**Cost.** A run with such a purge is incomplete during the dispute. It copies everything else.
