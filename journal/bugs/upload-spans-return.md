# CU5: a multipart request that spanned the peer's return blocked its shard

**Found by** an independent tester of the catch-up, a model.

**Symptom.** Three creates stored a part of 20 MB during an outage, and ended after the return. At 20 Mbit/s they got 503, and so did another tenant's views for 20 s.

**Cause.** The leader took every staged file as sent, also one whose upload had found the peer site gone. The peer's gate then fetched it while the log waited.

**Fix.** Before it submits the step, the node sends such files if the peer site has returned. If that site is still gone it sets `Operation.has_unsent_files`, and a leader
that is attached by then has the peer confirm the files first. An older leader ignores the field, which is neither stored nor replicated.

**Rerun.** `upload_spans_return.py`: three times 201 `two_site`, and none of 2,397 views failed.

**Cost.** Such a request takes as long as its files need to cross.

**Tests.** `TestCreateThatSpansThePeersReturnSendsItsFilesFirst`, and a case of `TestFileThatCannotCrossDelaysOnlyItsEnvelope`.
