# FS1: a fence answered `no_quorum` and applied afterwards

**Found by** an independent tester of the fixes to files and commands, a model.

**How it showed.** Two of three nodes paused while a fence committed. The answer was 503 `no_quorum`, "was not committed", and the site was fenced when they resumed.
A stored fence that half of the nodes had not confirmed got the same reason.

**Cause.** The coordinator gave that reason to every error of a fence, also to `outcome_unknown`.

**Fix.** Both cases answer `outcome_unknown`. A search of the other commands found the same mistake in five places, which now answer so too:

- a fence whose commit gets no reply, and whose next attempt finds its proposal ended by that commit;
- a decommission that has started, and then fails to store `confirm_data_loss`;
- a declaration, an acceptance of lost files and a release of damaged replicas that only some shards or nodes have confirmed.

**Tests.** `TestFenceNamesTheNodesThatMayStillAcknowledge`, `TestFenceWhoseProposalEndsAfterAnAttemptHasUnknownOutcome`. The tester's race gives `outcome_unknown` in 3 of 3 rounds.
The four commands other than the fence were changed from reading, and no test checks their reason.

**Cost.** A fence that a concurrent command has aborted, and a declaration that no shard has carried out, can report an unknown outcome too.
