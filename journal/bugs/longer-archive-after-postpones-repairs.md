# JQ2: a longer `--archive-after` postponed repairs, and kept both sites from `in_sync`

**Found by** an independent tester of backups and the archive, a model. The fix of [JB6](declaration-hides-damaged-bundles.md) made it block `in_sync`.

**Symptom.** After an accepted loss, a move of the archive and one election, both sites stayed `catching_up`.

**Cause.** The due row of a damaged bundle had the due time of the old setting. So no pass ran, and the new leader never learned that the bundle is unrepairable.

**Fix.** The row of a repair has the time of the damage in milliseconds instead of microseconds, which is due for any setting. A failed repair converts a row of release 0.3. The time 0 was rejected: it loses the lag of the status, and a running pass could settle the row of a later damage.

**Cost.** A leader of release 0.3 reports a lag of decades for such a row. A row of release 0.3 that a longer setting has postponed before its conversion waits until the setting is lowered.

**Test.** `TestAcceptedLossesAllowInSyncAfterArchiveAfterIsRaised`.
