# PF7: a new leader of an isolated site b kept the forwarded creates

**Found by** a model, by reading the work on release 0.4. Another model reproduced it in the simulation.

**Symptom.** As in [JM4](forwarded-create-is-kept.md), a row had two envelopes if site b elected a leader between its append and the `Detach`.

**Cause.** Only the leader that had appended a create knew that it was forwarded.

**Fix.** From cluster version 6 the command marks such a create, and the header has the position of the latest one. Every `Detach` abandons it while it is unconfirmed, as it does an import.

**Cost.** One field in the command and one in the header. The cost of JM4's fix in a cut now also applies after an election.

**Test.** `TestForwardedRowHasOneEnvelopeAfterAnElectionAtTheIsolatedSiteB`.
