# PE3: a restarted node forgot that the time may be later

**Found by** a model, by reading the fix of [GL1](outvoted-site-decides-the-time.md).

**Symptom.** In a test of the rounds, site a was a day behind, only the witness had contradicted it, and the witness was then down. A node that restarted had no upper bound, so it would accept an action after `expires_at` that its neighbors refuse.
It forgot a suspension that a single clock had measured in the same way.

**Cause.** A node took the time from its neighbors, but not their dispute.

**Fix.** A reply has the lead of an unconfirmed time or of a disputed suspension. A node's upper bound includes those of the nodes of its site that it has asked.

**Tests.** `TestRestartedNodeTakesTheLeadOfADisputeFromItsNeighbors` and `TestRestartedNodeDisputesTheTimeWhileANeighborHasMeasuredASuspension` fail without the fix.

**Cost.** A reply has 8 more bytes, which release 0.3 ignores. A rolling restart no longer ends the dispute of an unconfirmed time.

**Limits.** A site whose nodes all restart at once in isolation knows no other time. An inherited suspension stops only what depends on a deadline, so that one node cannot stop the signing of its site. It does not apply to the tokens of a confirmed time.
