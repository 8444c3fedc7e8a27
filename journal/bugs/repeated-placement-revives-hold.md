# GH4: a released hold came back, although its placement and its release got 204

**Found by** an independent tester of client histories, a model.

**Symptom.** One node lost its route to the other site for 3 s. Of 275 to 1,711 holds, 1 to 8 were listed again after their release.

**Cause.** The nodes repeat a stalled call, which is safe only with a request id. The shard gave each copy of `PLACE_HOLD` a new revision, so a late copy outranked the release.

**Fix.** The first node fixes the placement's identity, and a shard that knows it appends an empty change. The shard still chooses the revision, so that a placement after a `GET` always fails that condition. The rule is in [holds](../holds.md#placements-from-cluster-version-6).

**Tests.** `TestRepeatedPlacementChangesNothing`. It fails without the fix. The finder's script passes: 0 of 2,329 holds returned.

**Cost.** Cluster version 6. There is no further round trip.

**Alternatives and limits.** A `JOIN` with the first node's revision was rejected on paper: it skips the limit of 100 holds, and a late low revision passes the condition of an earlier `GET`.
