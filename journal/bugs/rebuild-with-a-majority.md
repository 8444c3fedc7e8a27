# RB3: a rebuild with a majority of the nodes does not finish

**Found by** an independent tester of the runbook, a model.

**How it showed.** A destroyed site of five nodes was reinstalled on three. Two of 12 shards never had a leader, and after 30 s the site fenced itself.

**Cause.** The first map placed shards and file groups on all members. The fix of K39 moved only the map's own group to the nodes that had answered.

**Fix.** The first map uses only the nodes that have answered, if those are at least three. Two of three are a majority of every group anyway. The others get their share by rebalancing when they join.

**Test.** `TestDestroyedSiteIsRebuiltWithThreeOfFiveMachines`.

**Cost.** Until the others join, the nodes that have answered hold all data, possibly in fewer racks.
