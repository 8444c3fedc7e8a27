# HS6: a node that reaches exactly half of its site never finds the other site gone

**Found by** an independent tester of the core, a model.

**How it showed.** With four nodes per site, a1 lost its routes to a2 and a3, and then site b lost power. 60 of 396 requests timed out, because a1's shards were never taken over.

**Cause.** A node dropped the votes of the nodes that it could not reach, although a4 relayed them. Two of four is neither a verdict nor an isolation.

**Fix.** A relayed vote counts while the node itself votes and reaches half of its site. The first condition ends the verdict as soon as the other site answers this node.
A verdict still needs the votes of a majority, and a node that any other finds dead still loses its vote.

**Test.** `TestNodeThatReachesHalfOfItsSiteSharesTheVerdict` fails without the fix. The tester's script then failed 0 of 1,074 requests, and 0 of 1,067 with the faults in the other order.

**Cost.** None.
