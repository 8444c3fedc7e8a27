# K2: the last intact replica deletes itself

**Found by** an acceptance test of `05315de`, by a model.

**How it showed.** With two disks wiped while the other site was down, over 1,000 steps were lost and 40 envelopes sealed again.

**Cause.** A shard without a majority was seeded from the other site, although the surviving replica was ahead of it.

**Fix.** That replica is quarantined, and deleted only after a [merge](../merge.md), whose entry also has the failed attempts.

**Test.** `TestLastReplicaSurvivesTwoWipedDisks` fails on `05315de`, and passes since 423ab7f.

**Cost.** The shard answers 503 until the merge ends.
