# One broken route kept the site map from a node

N53. Found by an independent tester of storage, a model.

**Symptom.** After the next cleanup round, shards stalled at both sites while the status said `in_sync`.

**Cause.** Only the leader of the site map's group delivered the map, so a node that it could not reach kept an old cleanup epoch.

**Fix.** Each node asks one live node per second for its version, and fetches a newer map.

**Test.** `TestNodeFetchesAMapThatTheLeaderDoesNotDeliver` fails without the fix.

**Rerun.** The tester's script failed before the fix and passes with it.

**Cost.** One small call per node and second.
