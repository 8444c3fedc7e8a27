# CU2: large JSON writes overloaded the link without a 429

**Found by** an independent tester of the catch-up, a model.

**Symptom.** At 40 Mbit/s, 48 clients sent creates with titles of 900 KB. None got 429, 221 of 241 got 503, and so did 110 of 143 views of another tenant at that site.

**Cause.** Only files counted against the link. Records cross it in the shards' logs, ahead of every later step. A request that timed out
returned its permit while its record stayed in the log.

**Fix.** JSON over 8 KiB takes a permit of a per-node window: what the link has recently delivered in 250 ms, and at least 1 MiB. This includes chunked and
multipart bodies. A request that has waited for 2 s gets 429 only if the link is saturated or 5 MiB were ahead of it, and otherwise proceeds, so a few writes that
a failover stalls cause no refusal. A failed write keeps its permit while the link is saturated, for up to 10 s.
The existing link limiter does not fit: it has no limit until it has measured a queue for 300 ms, and by then a burst is in the logs.
A first version could not refuse a request whose body took over 200 ms, which then timed out.

**Rerun.** `record_overload.py --kind title --size 900000 --clients 48`: 121 times 201, 250 times 429, no 503, and none of 1,437 views failed.

**Cost.** After an idle period a node starts with 1 MiB of large records per round trip, and stays there if writes take over 250 ms.
A chunked, multipart or slow request is refused after its body was read. Within a tenant, large actions and large creates share one queue.

**Tests.** `TestLargeRecordsSucceedOrGet429AndFailNoOtherTenant`, `TestStalledLargeRecordCausesNoRefusalOnIdleLink`, `TestFailedLargeRecordCountsWhileLinkIsSaturated`.
