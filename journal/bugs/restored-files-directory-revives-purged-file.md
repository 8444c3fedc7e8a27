# GF11: a restore of `files/` alone revived a purged file

**Found by** a developer, a model, who tried the limits that the manual of release 0.3 admitted.

**Symptom.** `files/` of two nodes was replaced by a backup from before a purge. The purged document was served again.

**Cause.** Only the records show that a disk is old, so no [watermark](../restore-watermark.md) was set, and two confirmed copies proved the file.

**Fix.** A counter rises with each batch of cleanup's deletes, and within 5 s of a handoff's delete or a start. The node writes it to `files/delete-counter`, and then to `file-delete-counter` in the data directory. A start that finds the first behind the second sets the watermark. A backup from release 0.3 has no counter, which counts as 0.

**Rejected.** Comparing the end of the log, which needs only the outer file. The write-ahead log can extend a restored pack beyond a gap, to the recorded end.

**Tests.** `TestRestoredFileDirectoriesDoNotReviveAPurgedFile` fails without the fix.

**Cost.** Two small synced files per node for each batch of up to 512 deletes. The effect on the rate of cleanup was not measured. A restore that release 0.3 has already started on is not detected.
