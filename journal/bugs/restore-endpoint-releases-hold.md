# GE11: the restore's `PUT` of a policy released a hold without a record of it

**Found by** an independent tester of edge cases, a model.

**Symptom.** An operator's token, which lacks the scope `hold`, sent a release to the restore endpoint. The purge then got 204, and the audit log had no release.

**Cause.** That of GB4.

**Fix.** The endpoint ends nothing, whatever the body has. It also refuses a tenant name that does not hash to the key.

**Tests.** `TestRestoreEndpointReleasesNoHold`. It fails without the fix. The finder's script passes: the `PUT` gets 200, and the purge 409.

**Cost.** None.
