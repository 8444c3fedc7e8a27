# NI3: an isolated site refuses a create that was in flight beside an import

**Found by** a model that audited the weakened promises of release 0.3.

**Symptom.** A site lost the other site and the witness while an import and a create were in flight in one shard. Every repeat of the create got 503 `peer_unreachable` until the cut ended. Without the import it succeeds.

**Cause.** To keep imports unique, a `Detach` [abandons all unconfirmed creates](../import.md) of its shard if one of them is an import. The checker's `mayWaitForImportRule` excuses the refusal.

**Open.** No fix has been tried. Planned rule: Let the `Detach` name the imports that it abandons, and keep the other creates.

**Test**, expected to fail. `TestCreateInFlightBesideAnImportIsAcceptedByAnIsolatedSite`, with a control that has no import.
