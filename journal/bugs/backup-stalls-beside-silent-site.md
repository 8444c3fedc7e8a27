# QC2: the backup completed no run beside a silent site

**Found by** an independent tester of the runbook, a model. Release 0.3 has it too.

**How it showed.** A site of 12 nodes dropped all packets. After 300 s, `backup run --follow` had done 109 of 256 shards, although the other site served all of them.

**Cause.** A request dialed the site's nodes in turn, 5 s each, and a failed node was skipped for 30 s. From 7 nodes on, the first penalty had ended before the last began, so every shard waited for every node. `backup restore` uses the same client.

**Fix.** After a failure that took a second or more, the client asks the site's other nodes for `/healthz` at once, and penalizes those that time out. Concurrent requests share the probes.

**Test.** `TestRequestsWaitForSilentNodesConcurrentlyAndOnce` fails without the fix. The finder's script passes.

**Cost.** One request to each node of the site after a slow failure. A request that meets a silent node waits for a second timeout if any other node of that site is silent. A silent site still takes two timeouts, about 10 s, in every run ([QM7](backup-skips-returned-site.md)) and whenever the penalties end.
