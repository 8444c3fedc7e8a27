# HV2: the merge of one step put the envelope's whole chain into a Raft command

**Found by** an independent tester of the records, a model.

**How it showed.** A quarantined replica had one more step of a 100 MB envelope. Its merge stalled the home's shard for 3.5 s. Nothing was lost.

**Cause.** The fix of [HU1](merge-sends-whole-chain.md) shortened only the message between the sites. The Raft command still had the chain from version 1, which every replica had to receive and write.

**Fix.** From cluster version 4 the command omits the steps of the leader's chain, and names the hash of the last. Each replica takes them from its own chain.
If a takeover has voided one meanwhile, the command does nothing, and the merge compares again.

**Runs on processes.** Two runs each, on a busy machine. Another node of the home site wrote 214 and 221 MiB during the merge, and now 8 MiB.
The longest action on another envelope of the shard took 4.9 and 1.6 s, and now 1.1 and 0.2 s.

**Tests.** `TestMergeCommandOmitsTheStepsOfTheLiveChain` fails without the fix. `TestMergeCommandAppliesOnlyAfterItsOmittedSteps` covers a chain that has changed.

**Cost.** A new replicated rule of cluster version 4.

**Limits.** The merging node still sends the whole chain to its own site's leader, and each replica reads it. Many missing steps still make one command, which is the open part of HU1.
