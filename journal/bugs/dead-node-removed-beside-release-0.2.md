# GO9: A dead node is removed without an audit beside release 0.2

**Found by** an independent tester of the operator's tools, a model.

**Symptom.** During a rolling upgrade, `node decommission` removed a dead node at cluster version 4.

**Cause.** A site map leader of release 0.2 applies its own rule, and may also be the node that takes the request.

**Fix.** The command refuses a node that is down while a running node of its site has release 0.2. Such a node reports a cluster version below 5 and awaits no upgrade. A check on the server would miss the requests that an old node takes.

**Tests.** `TestDeadNodeIsNotDecommissionedBesideRelease02`. The tester's script passes: the command names a1 as release 0.2.

**Cost.** The released program cannot be changed, so a leader of release 0.2 still applies its rule to a request that bypasses the new command, and to a node that dies during its decommission. The running nodes must be upgraded first, even if `safe-to-stop` objects because of the dead one.
