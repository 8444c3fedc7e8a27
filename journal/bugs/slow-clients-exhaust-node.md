# K32: slow and idle clients exhaust a node

**Found by** earlier runs under overload.

**Cause and fix.** Memory, connections and transfer slots had no limit, or one for all tenants. 423ab7f fixed that; see `admission.md`, which has the costs. SIGHUP is in `closed-log.md`.

**Checked again** in one run with 256 shards and `GOMEMLIMIT=2GiB`:

| Load at one node | Result | Test |
| --- | --- | --- |
| 3,000 unread downloads | Another tenant downloads and uploads; peak 608 MiB | `TestStalledDownloadsLeaveRoomForOthers` |
| 100 stalled uploads | The same; peak 717 MiB | `TestSlowClientHoldsNoPermit`, `TestGreedyAccountsLeaveRoom` |
| 1,024 equal long polls | All get 200 | `TestEqualLongPollsShareOneReadAndKeepTheirDeadlines` |
| 1,024 different long polls at once | 337 get 200, 687 get 429, and none 503 | |
| Idle connections | Not run again | `TestIdleConnectionsLeaveDescriptors` |
