# GE6: a rebuilt site takes all requests before it has its files

**Found by** an independent tester of edge cases and deployments, a model.

**Symptom.** A wiped site answered `/readyz` with 200 while it owed 80 of 80 files. Behind the shipped HAProxy configuration 84 to 97 of 120 reads then got 503 `file_unavailable`, which the other site answered within 0.1 s.

**Cause.** `CheckReadiness` ignores owed files, and a record is served only once its files have crossed. HAProxy uses the other site only while no node of its own is ready.

**Open.** No fix has been tried. Planned rule: Answer `/readyz` with 503 while the site owes more than the link carries in a few seconds and the other site serves, or forward such a read to the other site.

**Test**, expected to fail. `TestRebuiltSiteIsReadyOnlyOnceItCanServeItsRecords` holds back the files, and accepts either rule.
