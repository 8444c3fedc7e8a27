# N40: the feed of a large envelope takes its shard down

**Found by** an independent tester of the API, a model.

**How it showed.** On `05315de`, 32 consumers of a tenant with an envelope of 120 MiB failed another tenant's creates at both sites.

**Cause.** Each page read the whole envelope on the leader's goroutine, and nothing limited the pages.

**Fix.** 423ab7f caches what a page has read, and passes the tester's script. Several large envelopes can still evict each other. So after a page that read over 4 MiB, the shard now serves that tenant's next page only once the average is down to 128 MiB/s.

**Tests.** `TestPageOfALargeEnvelopePausesOnlyThePagesOfItsTenant` fails with the pause taken out. With four envelopes of 60 MiB on one shard, the script failed no create before or after the pause. The other tenant completed 399 creates before and 1,236 after, in one run each on a busy machine.

**Cost.** In that run, 61 of 2,735 feed requests of the tenant with the large envelopes got 503 `no_quorum`, and none did before.
