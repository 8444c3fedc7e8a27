# PL1: a restored site whose disks nobody can compare loses private envelopes without a report

**Found by** the recovery model, in the scenario `purges` with `-walks 40000 -seed 2`. The trace has no purge, and violates invariant 11.

**How it showed.** In virtual time, site b is copied, is isolated, creates an envelope, and is taken over. Its machines are restored from the copy. The witness is down, and each node of site a has been wiped in turn,
so no reachable process has the disk counters of site b. After the heal, the list lacked the envelope and was `complete`. It was not run on processes.

**Causes.**

1. After 5 s without a verdict, the peer's agreement alone confirmed the group.
2. A node marked its disk as checked as soon as no listed replica was unconfirmed. That changed a pending proof to unrefuted. If the peer had proved the log outdated, it also preceded the quarantine in most runs,
   so the replica was not recorded as a possible old copy, and gave a complete proof. That race did not need missing counters.
3. The leader lowered the proof "disk lost" of a present voter to unrefuted, because the cold start had judged that disk. A verdict that arrives later had not been judged.

**Fix.** No disk counts as compared before it is.

1. If a quorum may be restored and has no verdict, the group gets partial trust and waits for the voters' proofs.
2. A disk stays unchecked while a shard awaits its pending proof, and until the replicas that the map omits are in the quarantine. An unchecked history is durable, so a restart keeps the wait.
3. The anchor records that an observer has convicted a restored machine, and that proof, `ProofOldCopy`, is never lowered.

**Tests.** `TestRestoredSiteWithUncomparedDisksClaimsNoCompleteness` has equal logs and an outdated log, each followed by a rolling restart and the witness's return.
`TestRestartWithUncomparedDisksNeedsNoOperator` has a kill and a power loss in place of the restore. The model has the scenario `copied before a cut` and the mutation `uncompared-disk-is-trusted`. It lacks causes 2 and 3.

**Review.** A developer who had not written the fix, a model, removed each of its four conditions in turn. The first test failed for three of them in one run, and for the wait for the quarantine, which is a race, in 3 of 7 runs.
The test checked only `complete`. It now also requires 503 for the lost envelope, and that only `--confirm-data-loss` ends the wait, with a report.
The model narrows the first rule only in its scenario with exact proofs, where it then trusts more than the product does, so that hides no loss.

**Cost.** After a reboot of a site while the witness is down and the other site has lost its counters, lists are incomplete and unknown ids answer 503. Signing and creates go on.
The witness's return ends the wait. If the witness has lost its disk too, `site recover --confirm-data-loss` does. If the whole site restarts again during the wait, old envelopes answer 503 until the witness returns.

**Limit.** If the witness returns and has seen no write after the copy, and the logs are equal, all processes are in the state that a power loss leaves. That is the restore without a trace of U3.

**Tried, and not enough.** The first rule alone, which cause 2 undid. Recording a lost disk in `Tracker.MarkChecked`, which the quarantine's complete proof overrode.
