# FV2: a late acknowledgement cleared a newer report of loss

**Found by** a review of the design by a model.

**Symptom.** Read, and then shown by the test. A delayed or repeated `ACKNOWLEDGE_LOSS` cleared a report that the operator had not seen, which lets cleanup delete files. A late `MARK_SOURCE` removed a newer mark, which hides the loss of a removed node's unmerged replica.

**Cause.** Neither request named the state that it was meant for.

**Fix.** From cluster version 6 each carries a token of the loss report and of the last such request, and applies only while that is current. The report's id alone would not do, because a cause can be added without a new id. A merge renews an existing mark once per pass, which voids an earlier pass's request to clear it.

**Tests.** `TestLateLossRequestsChangeNothing`. There is no script.

**Cost.** One more call to the leader, which returns the token.
