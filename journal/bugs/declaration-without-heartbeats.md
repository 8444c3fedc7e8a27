# FI3: `declare-destroyed` waits for a witness that has not restarted

**Found by** an independent tester of the fixes to files, declarations and keys, a model.

**How it showed.** With all of the survivor's nodes on empty disks, the command failed with "the witness has just started".

**Cause.** A node that is not admitted sends no heartbeats. The witness heard nobody, and took that for its own outage.

**Fix.** A query counts as contact.

**Test.** `TestQueriesOfANodeWithoutHeartbeatsSettleThePresence` tests the rule. The tester's script failed on 367b71f, and passes with the fix.

**Cost.** None known.
