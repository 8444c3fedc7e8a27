# GB1: overlapping runs made an intact repository count as damaged

**Found by** an independent tester of backups, a model.

**Symptom.** After `run --repair` beside `run --follow`, `verify` reported 10 to 24 of 2,000 envelopes, and `restore` refused the repository.

**Cause.** The newest line of the inventory replaced all earlier ones, also if a slow run had made it long before. Any difference from the listing was damage unless a run was unfinished.

**Fix.** The inventory is a lower bound.

- The line of an envelope adds names, and removes only what its run has deleted. That is format version 2, to which the first run raises a repository, with a comparison of all shards.
- A missing bundle is no damage if another has its last step, nor a missing policy if one of a later generation exists.
- An extra object stops no restore, export or prune, except beside the mark of a former branch, which decides what is restored. `verify` still fails for it.
- A slow run can write an outdated bundle behind the other's cursor and be killed. No later scan names that envelope, and the object looks exactly like one that was put back. So an overlap leaves the object `concurrent-runs`, with which `verify` names outdated objects but does not fail. A full run with the only lock records everything, and deletes it.
- In a repository of version 1, an object that is newer than its line is accepted, so those that release 0.3 has left need no repair.

The finder's script passes. The new random test failed without these rules, and then showed only that a full run joins the two objects which concurrent runs have written for one policy.

**Rejected on paper.** Committing records only with their cursor repairs no existing repository. Deleting `unfinished-run` altogether would hide a rolled-back checkpoint. Comparing the whole listing after each overlap would stall a follower for as long as the listing takes.

**Tests.** `TestSlowRunDropsNoRecordOfLaterRun`, `TestVerifyNamesObjectThatWasPutBack`, `TestRepositoryOfFirstFormatIsReadAndRaised`, `TestRestoreEqualsClusterAfterRandomOverlappingAndKilledCommands`.

**Cost.** Release 0.3 refuses a raised repository. The lines of policies still replace each other, because a replaced policy starts again at generation 1. So after an overlap, the rollback of a policy to the generation that the slow run saw is not detected.
