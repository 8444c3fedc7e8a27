# QC1, QD3: one silent machine made every `serafin node` command fail

**Found by** an independent tester of the runbook, a model. Release 0.3 has it too.

**How it showed.** A host with the first four nodes of `cluster.json` dropped all packets. `node add`, `decommission`, `list` and `safe-to-stop` failed after 32 s in every repeat, so the machine could not be replaced.

**Cause.** The commands tried the nodes in order for 30 s, and a silent node takes 8 s.

**Fix.** After a timeout, a command asks all nodes that it has not tried for `/healthz`, and continues with the first that answers. When none does, it starts over.

**What failed.** The first version left out only the nodes that had timed out. An independent tester of that fix, a model, made it alternate between a starting node, whose `/healthz` succeeds, and the silent one after it (QD3).

**Rejected.** Trying every node once before giving up. A site of 40 that is silent would take over five minutes to fail.

**Test.** `TestNodeCommandWaitsForOnlyOneOfManySilentNodes` fails without the fix. Both finders' scripts pass.

**Cost.** After a timeout, one request to each node per attempt. [QC3](status-waits-for-silent-site.md) covers the other commands.
