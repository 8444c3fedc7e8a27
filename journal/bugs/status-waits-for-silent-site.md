# QC3: `status` and `explain` waited for each node of a silent site

**Found by** an independent tester of the runbook, a model. Release 0.3 has it too.

**How it showed.** Beside a site of 12 nodes that dropped all packets, each command printed nothing for 23 s. `site acknowledge-loss` took 8 s per silent node.

**Cause.** `CallAnyNode` started one node every 1.5 s for a read, and one per timeout for a write.

**Fix.** Once a node has taken 1.5 s, `CallAnyNode` asks all remaining nodes for `/healthz` at once, and skips those that time out. Writes still go to one node at a time. `site fence`, `drain` and `recover` use the public client, which has its own probes, and are unchanged.

**Rejected.** Sending the request itself to all nodes: each status request fans out to both sites. A shorter timeout for the unreachable site: its view matters most in a cut, when its nodes answer slowly.

**Test.** `TestCallAnyNodeWaitsForSilentNodesConcurrently` fails without the fix. The finder's script passes.

**Cost.** One request to each remaining node after a slow one. A silent site of any size still takes 9.5 s.
