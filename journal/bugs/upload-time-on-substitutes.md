# N3: a repeated upload was deleted inside its grace period

**Found by** an independent tester of the file channel, a model.

**Symptom.** 26 of 112 repeated uploads answered 404 at both sites after 57 s of a grace period of 70 s.

**Cause.** Substitutes deleted their copies without passing on the new upload time. A node that left a list in a move had the same gap.

**Fix.** A handoff sends each file's age to the replicas before it deletes, and keeps a copy that was renewed since. The last pass of a move reads the ages of the leaving nodes.
That the catch-up renewed nothing was a further bug, [FL1](upload-time-at-one-site.md).

**Rerun.** `repeated-upload-deleted-in-grace-period.py` passes with 0 of 111.

**Cost.** A move lists each leaving node's files once more, and writes up to one record header per file and replica. During a rolling upgrade, surplus copies stay until the replicas are upgraded.

**Tests.** `TestSubstitutesPassOnTheUploadTime`, `TestMoveTakesTheUploadTimesOfALeavingNode`.
