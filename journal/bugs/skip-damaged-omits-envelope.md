# HB2: `restore --skip-damaged` omitted a sealed envelope, and exited with 0

**Found by** an independent tester of backups, a model, who tested the fix of GB16. Release 0.3 exits with 1.

**Symptom.** A run had once been killed after it replaced the envelope's bundle. During the restore, after its check, the store answered 503 for that bundle. The envelope answered 404, and nothing named it.

**Cause.** The inventory still had the name of the replaced bundle, so each listing read the new one to account for it. A failed read made the old name count as missing, and the import skipped every entry with a missing object as already reported. `export` had the same line. Both also hid any object that was deleted after the check.

**Fix.** The rule of [HB1](skip-damaged-omits-hold.md): the import and the export report each entry that they skip. Both passes of the import do so, because a missing bundle can move an envelope from the pass of the finished ones to that of the open ones. The message names the unreadable bundle. The finder's script passes, and the restore names the envelope.

**Not changed.** The replaced name stays in the inventory until a comparison. Dropping it earlier would need the inventory in every incremental run.

**Tests.** `TestRestoreReportsDamageThatFollowsItsCheck`, `TestExportReportsBundleThatIsDeletedAfterItsCheck`.

**Cost.** None.
