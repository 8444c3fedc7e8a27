# HR1: a decommission beside two stopped nodes cost shards their quorum

**Found by** an independent tester of this round's fixes, a model. The fix of GO1 had caused it; release 0.3 does not have it.

**Symptom.** In a site of seven with two nodes down, `node decommission` of a running node left up to 4 of 14 shards without a leader. Signatures got 503 at both sites, and `--cancel` did not help.

**Cause.** Six members allow three replicas, so `shrinkGroups` removed the leaving replica at once. Five voters with three running became four with two running. The property test of GO1 had at most one node down.

**Fix.** A running voter stays while another voter is down, as in a move. Nodes can also fail after the map has changed, so the leader removes a working voter only if a majority of the others works. The finder's script passes.

**Cost.** The decommission waits until the stopped nodes return or count as failed.

**Tests.** `TestDecommissionRemovesNoRunningVoterBesideStoppedOnes`, `TestWorkingVoterIsNotRemovedIfTheOthersLackAMajority`.
