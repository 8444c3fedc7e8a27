# GV7: a purge during a rebuild raised `files_lost`

**Found by** an independent tester of the archive, a model.

**Symptom.** With one purge every 10 s, each status report had the critical finding, although no listed file was lost.

**Cause.** The drain recorded a loss for each owed file that neither site had, before the shard settled it as purged. Unlike a hot file, an evicted one ends at once with its purge.

**Fix.** Before it records a loss, the drain reads whether every envelope for which the batch owes the file ends with a purge. The peer erases a bundle only after this site has the purge, so that read cannot be too early.

**Rejected or failed.** Leaving purged envelopes out of the batch. A purge can arrive during the fetch, and one that a takeover voids needs its files.

**Tests.** `TestPurgeDuringARebuildReportsNoLostFile`.

**The finder's script.** 0 of 8 reports have the finding.

**Cost.** None.
