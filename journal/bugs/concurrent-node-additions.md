# N35: two `node add` commands lost a node from `cluster.json`

**Found by** an independent tester of the operator's tools, a model. Both commands exited with 0, and `rotate-seal-key` then failed on a healthy cluster.

**Cause.** Each command read, changed and wrote the file without a lock. So did the key rotations and the end of a decommission.

**Fix.** All of them hold a lock on the operator directory from before they read it.

**Test.** `TestCommandsInScripts/ConcurrentNodeAdditions` fails on `05315de`. **Rerun.** `concurrent-commands-lose-cluster-file-updates.py` passes.

**Cost.** Such commands wait for each other. `token revoke` takes no lock.
