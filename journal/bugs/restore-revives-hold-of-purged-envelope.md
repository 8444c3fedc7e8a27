# GB22: `--purged-since` restored a released hold

**Found by** an independent tester of backups, a model.

**Symptom.** A hold was released and its envelope purged between two runs. The restored envelope listed the hold.

**Cause.** The purge deletes the policy, so no scan lists the release.

**Fix.** A restore omits the holds whose revision precedes the envelope's purge, and with `--purged-since` prints their names. A later hold stays, because it was placed in a cluster that had lost the purge. The rule is in the restore, so it covers existing repositories.

**Tests.** `TestRestoreOfPurgedEnvelopeOmitsItsReleasedHold`. It fails without the fix. The finder's script passes.

**Cost.** One listing of the repository per held envelope.

**Alternatives and limits.** It compares two times. A hold that was placed under a clock far ahead is restored. One that the cluster had lost before the purge is only printed.
