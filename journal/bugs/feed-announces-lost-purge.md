# K20: the feed announced a purge that never happened

**Found by** a reviewer, a model.

**How it showed.** During a cut a purge got 503, but the feed had its event. After the loss of that site the envelope existed again.
In `05315de`, a cursor from beyond the log also got empty pages.

**Cause.** A grant made the purge final for the feed, although the other site lacked it. Cursors were not compared with the logs.

**Fix.** A cursor passes an unconfirmed purge and records its position. Either site delivers the event once both have the purge. Before cluster version 2 the cursor stops there instead.
Cursors of `05315de` are read as before. The cursor from beyond the log has got 400 since 423ab7f.

**Tests.** `TestFeedDeliversAPurgeOnlyOnceBothSitesHaveIt` fails on 6375e6b, and passed ten times with the fix. A tester's script passes. `TestFeedCursorFromBeforeARestoreIsRefused` covers the 400.

**Cost.** The event waits for the other site. The envelope's earlier events still lose their ids at once, because the other site may have answered the purge with 204.

**Rejected.** Always stopping at the purge: that would stop the tenant's feed in that shard for the whole outage.
