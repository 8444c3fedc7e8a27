# N22: files_lost was wrong or never ended

**Found by** an independent tester of the file channel, a model, and one of the operator's tools.

| Symptom | Cause | Fix | Rerun |
| --- | --- | --- | --- |
| The finding outlived the purge, with no cleanup round in 75 s | The lost file stayed on an owed list, which stops cleanup | An owed file that the peer lacks is settled once its envelope is purged | `lost-file-finding-survives-purge.py` passes |
| A file that was once collected was never reported | It stayed in the set of collected keys | Made in `423ab7f` | `lost-file-not-reported.py` passes |
| A loss that the scrub found left `in_sync` | References were looked up only every 10 s, 64 at a time | They are looked up before the loss is recorded | No script |
| `accept-lost-files` did not finish past 1,024 files | New losses evicted accepted ones before they were settled | Accepted losses have their own limit of 32,768 | A new script with 5,000 lost files reached `in_sync` after 3 commands |

The OpenAPI description of `in_sync` now names the lost files that it does not cover, as the runbook did (X3).

**Cost.** The table that nodes exchange every 5 s can be 33 times as large.

**Tests.** `TestPurgeEndsTheFindingOfALostFile`, `TestLossThatNoRequestFoundIsReferencedFromItsFirstReport`, `TestRepeatedAcceptanceSettlesMoreLossesThanATableLists`.
