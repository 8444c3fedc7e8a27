# RE9: a deferred declaration could outlive the rebuild of the site

**Found by** an independent tester of recovery, a model, by reading the code. It was not reproduced on processes.

**Cause.** A node keeps `declare-destroyed` until a shard of the other site calls it, or its verdict "gone" ends. A node that is admitted after the rebuild and leads no shard
sees neither. As a leader it would repeat the declaration in a later cut.

**Fix.** The node drops the declaration if the other site is not gone 10 s after its admission. A cut within those 10 s still keeps it.

**Test.** `TestDeclarationBeforeAdmissionLastsOnlyWhileThePeerIsGone` covers only the timer.

**What failed.** At first the timer also ended a declaration that arrived in the 10 s after the admission, if the site had no majority for a verdict. `site recover` then waited
for another one, and `TestNodeWithoutAMajorityAcceptsTheDeclaration` failed. `TestDeclarationAfterAdmissionDoesNotExpire` covers that.
