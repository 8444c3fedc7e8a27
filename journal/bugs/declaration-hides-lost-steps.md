# N9: `declare-destroyed` prints only a part of what it deleted, or hangs

**Found by** two independent testers, of the operator's tools and of the clients, both models.

**How it showed.** After a lost response or a node's stop, the command printed 6,450 of 20,000 deleted envelopes and exited with 0. It hung if a leadership moved.

**Cause.** Only the attempt that removed a step reported it, and the client repeats attempts silently. A proposal never calls back after the end of the leadership.

**Fix.** The shard stores each removed step's version and key until `site acknowledge-loss`, and every attempt returns them all. The end of a leadership fails the
running declarations, and the coordinator asks the new leader.

**Test.** `TestDeclarationReportsStepsWhoseFilesAreLost` now repeats the command. It failed 3 of 3 runs on 6375e6b, and passed ten times with the fix. The hang has
no test in Go. The testers' scripts print 40 of 40, 20,000 of 20,000 and, with a moving leadership, 90,000 of 90,000. One of them needed the present text of a log line.

**Cost.** One row per lost step, from cluster version 2 on. At version 1 a repeat still lacks the steps of earlier attempts, which are in the logs.
