# Z24: a stale clone of a node makes the original exit

**Found by** a model, in `04f48ff`.

**Symptom.** An old copy of a node starts beside the original. The clone finds that it is behind, but the original stops, and says that it was restored with its memory.

**Cause.** The observers record the clone's start as a later run of the node. That is also the evidence of [a restore with memory](restore-without-evidence.md).

**Open.** No fix has been tried.

**Test**, expected to fail. `TestStaleCloneDoesNotStopTheOriginal` runs two trackers against one witness.
