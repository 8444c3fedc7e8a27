# DT2: a returned disk replaced the restored site's map while a node was silent

**Found by** a developer, a model, who ran the tests of `internal/sitemap` six at a time on one core. `TestReturnedDiskFollowsARestoredSiteWithALowerMapVersion` failed once.

**Symptom.** After a restore, node 1 started on its former disk while node 3 was stalled. The map of the abandoned history then replaced that of all
three nodes, which undid an acknowledged drain. This was shown in one process, not with the program.

**Cause.** The fix of RE6 took a map for abandoned only if a majority of the site contradicted it. Admission needs the replies of a
majority that includes the starting node, so one contradiction in a site of three was ignored.

**Fix.** Once one node contradicts a map, the silent nodes count against it too. The disk is not reset until a ballot is possible.

**Cost.** The node waits until the silent ones answer, or for `site recover`.

**Test.** `TestReturnedDiskDoesNotImposeItsMapWhileANodeIsDown`.
