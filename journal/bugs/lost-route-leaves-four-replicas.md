# JU7: beside a node with a lost route, a decommission left groups of four

**Found by** an independent tester of the upgrade, a model. It is GO1 again, by way of the fix of HM6.

**Symptom.** With seven nodes on three hosts, of which one could not reach the witness, a decommission left groups of four. Without that node's host, 12 of 24 shards had no leader.

**Cause.** A group shrinks while all its nodes run, and the rule took the candidates for new replicas to be those nodes. A node with a lost route is no candidate.

**Fix.** Such a node counts as running. The finder's script passes.

**Test.** `TestGroupsShrinkToThreeBesideANodeWithALostRoute` fails without the fix.

**Cost.** None. Growth still waits for the route, as it does for a node that is down.

**Not a bug.** The re-creation of a group also uses only candidates. A test that tried to starve it could not: nodes with a lost route are excluded only while enough others remain.
