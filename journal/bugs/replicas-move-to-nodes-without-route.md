# HM6: Replicas move to added nodes that cannot reach the other site

**Found by** an independent tester of member changes, a model.

**Symptom.** Three nodes were added before the firewall admitted them. They got their share, and up to 46 of 120 signatures got 503.

**Cause.** Every node that was up was a candidate for replicas.

**Fix.** A node that has [lost a route](stop-beside-lost-route.md), or has not reported, is no candidate, unless fewer than three would remain. A decommission is refused if such nodes would be the majority. The first attempt took the liveness of the peer's nodes as the route, and still moved half of the file replicas, because a new process counts every node as up until it has contrary evidence. A node now needs one reply from the other site.

**Tests.** `TestNodeWithALostRouteGetsNoReplica`, `TestDecommissionMustLeaveHalfOfTheNodesWithRoutes`. The tester's script passes with no replica on the added nodes, and its control gives them their share.

**Cost.** Balancing pauses while a node lacks a route, as while one is down. Replicas that are already on such nodes stay there. If the added nodes are the majority, the site still finds its peer gone.
