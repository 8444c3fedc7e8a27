# JR4: `site recover` made a drained site active

**Found by** a reviewer of the fences, a model, by reading. Another model reproduced it on the site map's record.

**Symptom.** A drained site fences itself for lost quorums. `site recover` ends the fence, and the site takes its homes back although nobody has resumed it.

**Cause.** The fence stores the previous mode, but only its automatic end restored that.

**Fix.** Both ends share one function.

**Cost.** None.

**Test.** `TestRecoveryRestoresTheModeThatPrecededAFenceForQuorums`.
