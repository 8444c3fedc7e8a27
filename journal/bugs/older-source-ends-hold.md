# PL2, QP1, QO1: a private envelope was restored from an older replica while a former voter had later steps

**Found by** the recovery model, in walks with two faults that start after a private create. A developer, a model, reproduced it in virtual time. An independent tester, a model, later showed it on processes.

**How it showed.** An isolated site creates envelopes on a1, a2 and a4. a4 stops, and a1 and a2 acknowledge a step of each. The machine of a1 is replaced, and a2 stops.
`site recover` without a flag seeds the shard again, and reports that it waits for the voters. When a4 returns, both sites answer 200 with version 1, until a2 returns too.

**Cause.** The wait for former voters covers only unknown envelopes. The merge made the envelope known, and the hold ended with the last source on a running node.
If a running node shows the detachment, the site map refuses the seeding, so the older replica had to be down at that time.

**Fix.** While the former voters need a confirmation, the origin's leader refuses the merge of an unknown envelope that is private in the quarantined replica (`State.MayFormerVoterExtend`).
The envelope stays unknown, so both sites answer 503. No other envelope has private steps, and no replicated rule changes. The status names the voters ahead of the merge, because that may wait for them.

**Tests.** `TestOlderReplicaRestoresNoPrivateEnvelopeWhileAFormerVoterIsAwaited` ends the wait with the voter's return and with a confirmed loss. The model has `TestOlderSourceIsMergedOnlyAfterAFormerVoterHasReturned`
and the mutation `merge-ignores-former-voter`, and its scenario `copied before a cut` has two faults again.

**Cost.** One field in the request of a merge. Such a replica stays in its node's quarantine, with the only copy of those envelopes, until the voters return or the operator confirms. That also holds if it is the newest.
If it was in the quarantine at the seeding, the shard's hold lasts as long.

So after a halt of a restored site, `site recover` of the other site ends the halt, but no longer the hold: the restored site needs `--confirm-data-loss` first.
`TestRecoveryEndsHaltsOfThePreviousRelease` had signed before that confirmation, and now requires the refusal and the status that names it.
In that test the wait is needless, because the envelopes were born after the restore. But the proofs do not say whether a lost disk ran before or after it.

**QP1.** The fix crashed a node at each start if a quarantined replica had an undecodable header, and so no protocol state. `TestInconsistentRecordsStopANodeOnlyOnce` found that in the next full run.
A reviewer, a model, then showed that such a replica counted as not private until it had been salvaged (QO1). It is now judged like a salvaged one: `TestEnvelopeOfAReplicaWithoutAHeaderMayBePrivate`.
That reviewer also accepted the changed test of the halts, and found no small rule that would avoid its wait.

**Tried, and too wide.** Refusing every envelope that was born in a detachment, also one that has ended. After both sites had lost two disks, the shard then stayed held
(`TestDoubtOfRestoredMachinesOutlastsLaterFaults`). A damaged replica is still judged that way.

**Rejected on paper.** Restoring the envelope and keeping it in doubt at its origin: the other site would serve it as its home or after a takeover, and envelopes from earlier merges would be refused too.
Holding the shard for every former voter that is down: that misses a lost disk, and stops the known envelopes.
