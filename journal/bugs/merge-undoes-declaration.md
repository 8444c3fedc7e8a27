# HM2: a survivor's old replica undid a declaration

**Found by** an independent tester of member changes and recovery, a model.

**Symptom.** A node of the surviving site was down during `declare-destroyed`, which removed signatures whose files had not crossed. It returned later, and its replicas went to the quarantine. Of 24 envelopes that were served,
up to 12 forked, and the open ones answered 503 for good.

**Cause.** The replica showed the removed steps as final, and the merge restored final steps without their files.

**Fix.** That of [HM3](merge-adds-steps-without-files.md): the declaration has reported a loss, so a step is restored, or forks its envelope, only with its files. A permanent row for each removed step was not needed.
The script passes with both triggers.

**Cost.** The status reports `quarantine_awaits_files` until the operator acknowledges the loss once more.

**Test.** `TestOldReplicaOfTheSurvivorDoesNotUndoADeclaration`.
