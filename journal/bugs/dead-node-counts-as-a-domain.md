# GO8: a dead member let a decommission empty a rack

**Found by** an independent tester of the operator's commands, a model.

**Symptom.** a2 of rack r1 was dead. `node decommission a1` removed the rack's other node without `--allow-rack-loss`, and all 13 groups would have stopped with one rack.

**Cause.** The check counted every member that was not being decommissioned.

**Fix.** It counts the racks and hosts of running nodes. A node counts as down after 150 ms of silence, so the command looks again after 0.5 s before it relies on that.
The script's decommission is now refused. The planner has [its own limit](decommission-gives-a-host-a-majority.md) for failures after the command.

**Cost.** Beside a node that is down, the command takes 0.5 s longer. In a site of four with one node down, the decommission of another needs the flag; before, it was accepted and could not finish.

**Test.** `TestDeadNeighborIsNoFailureDomainOfADecommission`.
