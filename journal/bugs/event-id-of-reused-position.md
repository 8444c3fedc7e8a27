# HU3, HU5: two steps of an envelope had one event id, and a restored event named the wrong site

**Found by** an independent tester of the records and the witness, a model.

**How it showed.** Site b crashed with steps that only one node had logged, and a merge restored them at site a. Later steps of the envelope at site b got their ids, so a consumer that drops repeated ids lost a signature.

**Cause.** An id was the envelope, the site and the first log position. A group that resumes without its last entries uses their positions again.
The [fix of HT2](uncommitted-tail-is-merged.md) gave a new id only to an action that cannot have been acknowledged. The others must keep theirs, since a consumer may have seen them.
That fix also caused HU5: without its first position, the event of a restored action named the site that restored it.

**Fix.** The id of every step and purge that is ordered from cluster version 4 also has its version and its time. A flag in the stored step says so, which keeps earlier ids, and gives the same id at both sites and after a merge.
This also separates a lost step, or the other branch of a fork, from a new step with the same version and position. Such a step always keeps its first position, and so its site.

**Tests.** `TestStepsAtAReusedPositionHaveDifferentEventIDs`, `TestRestoredStepKeepsTheFormatOfItsEventID` and `TestExtensionKeepsAnExtendedEventID`.

**Cost.** An id is about 16 characters longer, and a step takes 4 more bytes. Two steps that were both ordered before cluster version 4 can still share an id, and HU5 remains for such a step.
