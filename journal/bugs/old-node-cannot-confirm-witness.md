# JU3: after step 1 of the upgrade, no command confirmed the witness's disk

**Found by** an independent tester of the upgrade, a model. The confirmation `--confirm-newest-disks` caused it, so no release has it.

**Symptom.** The witness ran the new release, and the surviving site only release 0.3. `witness confirm-disk` got 409 with or without the flag, and 20 of 20 signatures got 503.

**Cause.** A node of release 0.3 relays no flag, and the witness took that for a missing confirmation.

**Fix.** The field is optional. Its absence marks a node of release 0.3, in which the command itself is the operator's statement.

**Test.** `TestNodeOfRelease03ConfirmsTheDiskOfAnUpgradedWitness` fails without the fix.

**Cost.** Through such a node the command needs no flag, as in release 0.3.
