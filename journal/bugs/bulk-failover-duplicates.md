# One bulk send made most rows twice (K17)

**Found by** a reading of the code, and reproduced by an independent tester of the Go client and CLI, a model.

**How it showed.** One default `bulk-send` of 30,000 rows made about 55,000 envelopes when its site was fenced or cut off.

**Cause.** The client repeated all rows at the other site, also those with receipts, and did not say that it had tried the first. A fenced site went on creating rows.
Every `Detach` kept the creates in flight, even after a restart, when their clients had long succeeded elsewhere.

**Fix.**

- The client sends `Serafin-Tried-Other-Site` and `Serafin-Rows`. The first is a flag, because a program's site names need not be the cluster's. The
  second is a header, because a node of `05315de` refuses unknown members.
- A 503 that applied nothing says `not_applied`, so a site that refuses a new key does not block it at the other.
- The fence is checked per batch, and a fenced site does not detach.
- A `Detach` keeps creates only if a request waits for one, and not after a cold start.
- A bulk send with `Serafin-Rows` stops when its site loses the other.

**Tests.** `TestSiteThatDiesAndRestartsInACutMakesNoDuplicates`, `TestBulkSendStopsWhenItsSiteLosesTheOther`, `TestRepeatedBulkSendRequestsOnlyRowsWithoutAResult`, `TestCreateReportsAnUnknownAttemptToTheOtherSite`. Each fails without the fix.

**Rerun.** `bulk_failover_duplicates.py` passes. In each run below, a default `bulk-send` and a default `SendBulk` of 30,000 rows each ran beside loops of `send`
and `CreateEnvelope`, with a round trip of 30 ms on a very busy machine. All succeeded, and both sites then listed the same envelopes. Each fault ran once
for 0.5, 0.8, 1.2 and 3 s, on `ad0c343`.

| Fault | Duplicates |
| --- | --- |
| Site a is paused, killed or fenced | 0 in 12 runs |
| Two of its three nodes are paused | 0 in 4 runs |
| It is cut from site b, or also from the witness | 0 in 8 runs |

One case remains, because both sites must accept creates in a cut: site a runs on while it is cut from site b, the witness and the client, which then
holds no receipt for the rows in flight. With one `SendBulk` of 30,000 rows on `a19dddc`, three runs made 235, 236 and 362 duplicates.

**Cost.** A create with an unknown outcome at a site that is neither reachable nor taken over gets 503. A create in flight at a fence waits for its timeout of 3.4 s.

**What failed.** Without the last rule, the remaining case made 29,948 duplicates: the site wrote all its receipts into socket buffers.
