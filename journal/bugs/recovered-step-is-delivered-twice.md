# NI1: the feed delivers a recovered step twice

**Found by** a model that compared the manual of release 0.3 with its earlier text.

**Symptom.** A consumer read a `single_site` step. The site lost its disks and was recovered, and one disk returned. The consumer's next page had that event again, with the same id. The manual promises one delivery in a chain of cursors; `b396621d` had dropped the caveat.

**Cause.** The merge appends the step at a new position of the log, and a cursor holds only positions. The checker `feed` allows one such repeat after a merge.

**Open.** No fix has been tried. No rule is designed. A cursor would have to show whether it passed the step's original position in the lost history. Until then a consumer must drop an event whose id it has seen.

**Test**, expected to fail. `TestRecoveredStepIsDeliveredOnceInAChainOfCursors`, in virtual time. Two wiped disks beside one that returns also repeated the event. It was not run on processes.
