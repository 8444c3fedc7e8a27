# GO2: seven nodes on five hosts did not survive two machines, and the status was healthy

**Found by** an independent tester of the operator's commands, a model.

**Symptom.** Racks r1 and r2 had one host of two nodes each, and r3 three hosts of one node. Without r1's host and one of r3, half of the shards had no leader. No finding had preceded that.

**Cause.** No placement meets both promises in this layout. Five replicas survive any two hosts only on five distinct hosts, which puts three into r3, and then they do not survive that rack.
The planner keeps the rack. The manual promised both, and the status looked only at the loss of one domain.

**Fix.** The status counts the groups of five that share a host at a site with five or more hosts, and reports `shared_host` with the remedy. The manual states the exact condition.
A property test shows that the planner uses five hosts in every layout where they fit with at most two per rack, so the finding appears only where no placement exists.

**Cost.** None. The layout itself still does not survive two machines.

**Test.** `TestFiveReplicasShareAHostOnlyIfTheRacksRequireItAndAreThenCounted`.
