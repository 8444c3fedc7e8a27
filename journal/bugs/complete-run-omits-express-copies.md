# GB3: a complete run omitted `two_site` signatures that the answering site held

**Found by** an independent tester of backups, a model.

**Symptom.** Site b was catching up, site a acknowledged 8 signatures as `two_site` and failed. A run exited with 0 and reset the backup's age. After a restore all 8 envelopes answered 404.

**Cause.** Such steps exist at site b only as express copies, which have no feed row and no step row. "Complete" meant only that nothing had reported an error.

**Fix.** Each page of a scan says whether the site has express copies ahead of its mirror. Unless the other site has answered too, the run stores what it can, is incomplete, and exits with 1. The cursor advances, because those steps will arrive at later positions. The finder's script passes: the run names each such shard, and the age keeps growing.

**Rejected on paper.** Failing the scan would stop the backup of all new steps for the outage. Storing the express copies is not possible in general: a copy has only the steps that the mirror lacked, and the site refuses reads of its envelope.

**Tests.** `TestBackupIsIncompleteWhileOnlyExpressCopiesHaveSteps`.

**Cost.** No run is complete from a failure during a catch-up until that site returns or is declared destroyed. Nodes of release 0.3 do not set the field.
