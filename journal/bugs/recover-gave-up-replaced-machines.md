# GK7: plain `site recover` gave up the envelopes of replaced machines

**Found by** an independent tester of records, a model.

**Symptom.** After all machines of an isolated site were replaced, the command exited with 0, and 20 sealed envelopes were gone. The loss was reported only afterwards.

**Cause.** The check ahead of the command did not know of the missing anchors, and the seeder, which did, took any request as consent.

**Fix.** The bootstrap records all nodes as [former voters](../former-voters.md), and each shard checks the confirmation itself. The plain command rebuilds the site, gives up nothing, and exits with 1.

**Tests.** `TestOnlyAConfirmedLossGivesUpTheVotersOfAnEnvelope/five_replaced_machines`, and the mutation `request-is-confirmation`. The script passes: the command asks for `--confirm-data-loss`.

**Cost.** See [the costs of the rule](../former-voters.md#cost-and-limits).
