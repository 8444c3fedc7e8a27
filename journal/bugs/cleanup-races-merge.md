# EM1: cleanup could delete the file of a step that a merge had just restored

**Found by** a developer, a model, by reading the code. It was confirmed by reading and by unit tests, and was not run on processes.

**How it would show.** A restored envelope answers 503 until its file is uploaded again. The step was never acknowledged, but the merge makes it final.

**Cause.** A round asks the shards for references, and checks the quarantines only afterwards, on the live nodes. A merge can end between the two, or run on a node that was down at the check.
Other writers are safe because they pin their files at the shard's cleanup epoch. The merge only read the file. The owed list protects it too, but only once the leader has reached that entry.
The file is lost if the other site lacks it or has collected it already.

**Fix.** The merge names the files of each step that cannot have been acknowledged. The home pins them at its cleanup epoch before it proposes the command, and again if a round has begun meanwhile.
If neither site has one, the operation fails, and the next pass leaves that step out. The files of restored uploads are pinned likewise. No replicated rule changes, and an older leader ignores the list.

**Tests.** `TestMergePinsItsFilesAtTheEpochOfARunningCleanupRound` and `TestMergeRestoresNoStepWhoseStagedFileCleanupHasDeleted` fail without the pin.
`TestMergeStagesOnlyTheFilesOfUnacknowledgedSteps` checks the list.

**Cost.** The home fetches such a step's files before the merge instead of after it, which can lengthen a hold.

**Limits.** A step that may have been acknowledged is restored [even without its files](merge-drops-step-without-file.md), so those are not pinned.
A hold or an unacknowledged loss [stops cleanup](cleanup-during-pending-loss.md) for them.
