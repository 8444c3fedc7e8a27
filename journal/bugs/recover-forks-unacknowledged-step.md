# HA3: `site recover` after a kill of both sites made a step without a receipt fork its envelope

**Found by** an independent tester that checked recorded histories, a model.

**Symptom.** Site a is killed, and site b 0.25 s later with a signature in flight. Site a starts alone, is confirmed by `site recover`, and accepts another signature.
When site b returned, 8 of 8 envelopes answered 503 `forked`, although only one branch had a receipt.

**Cause.** Every confirmation by an operator made the site's takeover count the skipped steps as possibly acknowledged, even if the anchor files proved that it had forgotten no confirmation.

**Fix.** `HasAllConfirmations`: if every quorum includes a disk whose anchor file was not restored and shows its last writes, the takeover drops a conflicting step, as after a confirmation by counters.
It still forks after `--confirm-data-loss`, after a power loss, with a disk that is behind or a voter that is awaited, and with a defect. Possible loss is still reported. Only the leader's decision changes, so no cluster version is needed.
The recovery model applies the rule to each of its confirmations, and its invariants hold. Forks that exist already stay listed, and need `fork resolve`.

The tester's script ends in an error, because the command now needs `--confirm-newest-disks` in this case. With that flag it showed 8 forks before the fix, and none after it.

**Cost.** The case now rests on the anchor files, as [U4's](needless-fork.md) does. If their file system is rolled back without a reboot, and the operator wrongly confirms the disks as the newest,
a conflicting step whose confirmation the other site had not yet committed is dropped instead of forked.

**Tests.** `TestRecoveryOfAKilledSiteDropsAConflictingStepWithoutAReceipt` forks without the fix. It cuts the witness 1.5 s before the kill. With 0.7 s or less the disks were `current`, and site a needed no command.
`TestOnlyProvenDisksExcludeAForgottenConfirmation` removes each piece of evidence.
