# NI3: an isolated site refuses a create that was in flight beside an import

**Found by** a model that audited the weakened promises of release 0.3.

**Symptom.** A site lost the other site and the witness while an import and a create were in flight in one shard. Every repeat of the create got 503 `peer_unreachable` until the cut ended. Without the import it succeeds.

**Cause.** To keep imports unique, a `Detach` [abandons all unconfirmed creates](../import.md) of its shard if one of them is an import. The checker's `mayWaitForImportRule` excused the refusal.

**Fix.** An attached leader never has imports and other creates unconfirmed at once. A create stays in its queue until the peer has confirmed those of the other kind, and the kinds take turns.
A create that waits behind an import at a cut is thus appended after the `Detach`, as a private envelope. The checker's excuse is removed; an import may still wait in a cut.

**Rejected.** A `Detach` that names the abandoned imports changes the replicated verdict on a create, and with it the rules for partial grants, doubtful takeovers and merges.

**Cost.** While a shard receives both kinds, each create or import waits up to two more round trips. No format has changed.

**Test.** `TestCreateInFlightBesideAnImportIsAcceptedByAnIsolatedSite`, with the create before and after the import.
