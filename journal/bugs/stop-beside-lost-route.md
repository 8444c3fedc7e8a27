# GO4: `safe-to-stop` approves a stop that separates the sites

**Found by** an independent tester of the operator's tools, a model.

**Symptom.** a1 was cut from site b. After the approved stop of a2, both sites were `alone`.

**Cause.** Every node that replied counted, but the verdicts on the peer and the witness need a majority that reaches them.

**Fix.** Each report says which of the two sites and the witness its node reaches. A node has lost a route if at least half of the reporting nodes have it and it does not. The stop rules run a second time with such nodes counted as down. For a node of release 0.3 the health verdict is used. A node that has lost a route may itself stop.

**Tests.** `TestStopIsUnsafeBesideANodeWithALostRoute`. The tester's script passes: the command refuses.

**Cost.** A rolling upgrade waits for a lost route. Slow nodes still count, since they vote and store.
