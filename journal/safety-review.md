# Safety review

A model that wrote none of the code read `multiraft`, `transport`, `shardhost`, `coordinator`, `blob`, `transfer`,
`sitemap`, `witness`, `api`, `auth`, `gc`, `keyring`, and most of `pack` and `shard`. The aim was what the simulation and
the history checker cannot reach. Each figure is from one run of a local cluster of six nodes, on a machine shared with
other builds (load average 50 to 220).

## Bugs

### 1. A full disk stopped all replicas together

Only the pack store respected the reserve of free space. Steps used it up, Pebble's write failed, and that stops a node.
Replicas receive the same data, so they fail at about the same time. Creates with a 500 KB title, on a 20 GiB tmpfs that
all nodes shared:

| | Creates | Free space | Reads at the six nodes |
| --- | --- | --- | --- |
| Before | 40 accepted, then connection errors | 0 | five nodes have exited, one answers 503 |
| After | 4 accepted, then 503 `disk_full` | 958 MiB | all 200 |

Now the node that receives a step refuses it while its own disk is within the reserve. Purges and reads continue. A refusal
at the leader was rejected: one full disk would block its shards at both sites, where a crash costs only an election.

Missed because disk-full tests existed only in `pack`. Test: `TestFullDiskRefusesStepsUntilSpaceIsFreed`.

### 2. The last copy of a shard was deleted

One second after a shard had lost two disks, the site map deleted the third replica, so that the peer could seed a new
group. It did not check that the peer had the shard. After `wipe b`, `wipe a1` and `wipe a2`, the record was intact on a3,
yet the cluster answered 404 and reported `in_sync`. Two nodes that start on an unmounted volume count as two lost disks.

Now the replica stays, and the shard answers 503, until the peer's leader confirms that it has a state. The first attempt
tested the verdict "peer site is gone" and failed its test: restarted nodes withhold that verdict for several seconds,
and a wiped peer is not gone.

Missed because the fault tests stay within the promises, and the site map's tests have no peer. Test:
`TestLastReplicaIsKeptUntilPeerSiteHasTheShard`.

### 3. A crash erased the evidence of a rollback

A node stored the disk counters of other nodes only with its own next group commit. The acknowledgement of the last write
before an idle period was therefore never stored, however long the period. If that node crashed and the acknowledging
node returned with an older disk, nobody could detect it, and it could elect a third replica that lacked the write.
Now seen counters are stored within 100 ms. That write does not raise the counter, or idle nodes would make each other write.

Missed because the existing test made a second commit first. Test: `TestDiskCounterOfLastCommitSurvivesCrash`. It shows
the lost evidence; the lost write follows from the admission rules and was not reproduced.

### 4. One large reply failed all calls on its connection

A reply to a queue of over 32 MiB closed the connection, and so did a reply of over 256 MiB at the receiver. The calls of
all tenants between those two nodes then failed. Now only that call fails, and small replies have their own allowance.

Missed because the queue's test covered requests only. Test: `TestExcessiveRepliesFailOnlyTheirOwnCalls`.

### 5. Records and their reads had no bound in bytes

Names have no limit but the 1 MiB body, so 1,799 reassignments gave a record of 1.99 GB, which no message can carry. Now
`view` and `reassign` end at 128 MiB, which leaves room for every party's turn. A record of that size was read at all three
nodes of a site.

Nothing limited concurrent reads either. Now a leader paces records of over 256 KiB at 256 MiB/s, and an API node holds
at most 512 MiB of them. With 90 concurrent reads of a 16 MB record, while another tenant read small ones:

| | Other tenant's longest wait | Highest peak memory of a node | Large reads with 200 (others 503) |
| --- | --- | --- | --- |
| Before | 3.02 s | 1,171 MiB | 64 |
| After fixes 4 and 5 | 0.18 s | 328 MiB | 59 |

Missed because each limit was tested alone, with small steps. Tests: `TestRecordFitsInOneMessage`,
`TestReadPacerLimitsOnlyLargeRecords`, `TestLargeRecordsShareABudget`.

## Open

These come from reading, and were not reproduced.

- Steps that the peer ships ignore the reserve. A site with much smaller disks than its peer can still fill up and stop.
- Tenants have no quota. A bulk send stores its shared members once per row, so a request of 5 MB can write 100 GB to a site's
  shards, before replication. After fix 1 that ends in `disk_full` for every tenant.
- No command rebuilds a shard from its last replica. And if the peer has the shard but lags, seeding drops the `single_site`
  steps on that replica without listing them. Both need two lost disks, which is beyond the promises.
- The certificate of a decommissioned node is still accepted on the peer port.

## Suspicions that were wrong

| Suspicion | Finding |
| --- | --- |
| A route answers without a token. | Ran every operation of the OpenAPI document and `/debug/pprof/`. Only the health checks, the document, the keys and the static `/status` page answer. Operator routes give a tenant 403. |
| Lost `files` directories with intact `records` give 404. | Ran it on all three nodes of a site: 503 while the link was cut, then 200. |
| Maximal bulk rows exceed a queue. | Ran 63 rows of 1 MB at each site: no row failed. |
| A list key is term XOR tenant, so a chosen `bulk_send_id` scans another tenant's rows. | The id is hashed first, so that needs a preimage. |
| A forged feed cursor overflows into another tenant's keys. | The scan is bounded by the tenant, and handles the highest positions. |
| A command that names a new seal key crashes followers. | They fetch the key first. |
| The router answers a call twice. | Only the goroutine that removes a call from `inFlight` completes it. |
| Merged or dropped appends, or applies without fsync, lose entries. | Merging needs contiguous indexes in one term, and only durable entries apply. |
| A corrupt copy counts for an upload's quorum. | A renewal reads the held copy first. A pin does trust the index; reads and the scrub find the damage. |
| Cleanup deletes a file whose upload was renewed at one site only. | A round asks the peer for its upload time. |

Tenants do see totals by design: `files_stored` in `/v1/status`, and log positions in event ids. Neither identifies a file or
an envelope.
