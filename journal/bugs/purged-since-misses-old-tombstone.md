# JK3: `--purged-since` missed a fork that release 0.3 had purged

**Found by** a reviewer, a model, by reading. Another model reproduced it in a test, with a tombstone that was rewritten to the time that release 0.3 stores.

**Symptom.** An export with `--purged-since` between the last step and the purge left the envelope out.

**Cause.** Release 0.3 stored the time of the last step (GB21), and only a prune corrected it.

**Fix.** A full run applies the same correction to each tombstone that still has bundles. The first run of this release on a repository of release 0.3 is a full one.

**Cost.** A full run reads the tombstone of each retained envelope ([JQ3](full-run-reads-retained-purges-serially.md)). The time stays wrong until such a run reaches upgraded nodes, and in the case that GB21 names.

**Test.** `TestFullRunCorrectsTombstoneWithTimeOfLastStep`.
