# GH7: a step stopped being final at the `Resync`

**Found by** an independent tester that checked recorded histories, a model.

**Symptom.** During a catch-up, a cursor that had delivered 60 events delivered 42, with `has_more: false`. If the link failed again without the witness, that lasted for the whole cut, and session reads of acknowledged versions got 503.

**Cause.** Finality was computed from the open grant, which a `Resync` clears when the backlog is sent, not when it is confirmed. The model `sites` keeps a permanent flag, so it could not show this.

**Fix.** From cluster version 6 a `Resync` stores the end of the log as `final_position`. That is safe because the peer takes nothing over before it has mirrored the marker. A shard without a grant commits the peer's in the same command,
and waits for its leases only if it has unconfirmed entries. A takeover that a witness on an old disk allows keeps such steps as a branch, as it does under the open grant. The recovery model uses the rule. The script passes.

**Rejected on paper.** Treating every backlog step as final: a restored step has that flag and can be voided.

**Cost.** After an outage of under 0.7 s, or a change of leader, a `Resync` can wait up to 0.7 s.

**Test.** `TestGrantedStepStaysFinalAfterResyncAndTheNextDetach`, which also pins the result of version 5.
