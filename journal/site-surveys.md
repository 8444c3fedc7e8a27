# Surveys: one message per node for requests to all shards

## Problem

A list called each shard, whose leader made a ReadIndex and probed the peer's leader, which made another. That is 12 messages per shard with three replicas, or 3,000 at 256 shards, and nearly each wakes a thread.
A feed page made the first half of them, and a file's 404 a ReadIndex per shard at both sites. A list also made every shard renew its lease for the next 15 to 30 s.

## Options

| Option | Messages of a list at 2 x 40 nodes | Verdict |
| --- | --- | --- |
| Batch the calls per node, and the heartbeats and probes per pair of nodes | About 1,900, by calculation | A node leads 6.4 shards, and their followers and peer leaders are nearly all different nodes. |
| **The caller confirms the leaders, and carries the probes** | 242 | Built. |
| The same, with the peer's leases obtained without this site's reports | 162 | The peer could not check that it is no old copy, as it does for each probe. |

The roofline is one call to each node of both sites, since any node may lead a shard with a newer step.

## Design

A survey sends each shard's call to all nodes with a replica. A node answers for the shards that it leads, each with a *claim*: its term and voters. It adds the term of every verified replica that knows a leader.
The caller accepts an answer if a majority of the voters reports the claimed term. It calls every other shard as before, so failures need no new rule. A node waits 150 ms for a shard.

| Request | Surveys |
| --- | --- |
| Feed page | One |
| 404 of a file | One per site. A node merges its shards' results, so one unconfirmed claim discards them all. |
| List | The *preview* returns each leader's report and its first index positions. The reports go to the peer site as probes, in one call, and are surveyed there. The last survey reads the rows, under each shard's lease. |

The preview's positions bound the last survey, which loads 51 envelopes for a page of 50 instead of 1,024. If the bound was too low because envelopes have left the list, the usual further rounds follow.

A survey is not paced. A page that would read over 400 rows per node therefore uses the paced calls, and a node's reply has at most 512 KiB. Surveys need cluster version 5.

## Safety

1. A claim needs what a ReadIndex needs: the leader serves and is not transferring. A follower's report equals its answer to a heartbeat, because it publishes a new term before its vote leaves, and reports none after a restart
   until it has heard a leader. Every report follows the arrival of the request, so no later leader existed at that arrival. The leader reads its state after that arrival too. The order of the two does not matter.
2. A deposed leader can serve a surveyed call. It proposes nothing for it, and its answer is discarded.
3. A relayed probe has the same content and the same checks at both ends as a direct one, and starts after the request. Its lease serves only that list, and never a create.

## Measurements

`scripts/measure-page-cpu` at 2 x 40 nodes and 256 shards with 20,000 envelopes, on an idle 32-core VM. Three alternating runs of 40 sequential requests; CPU in ms per request.

| Request | `04f48ff` | With surveys | Latency in ms, before | After |
| --- | --- | --- | --- | --- |
| List of 50 | 466, 377, 410 | 376, 358, 376 | 95 to 97 | 90 to 99 |
| Empty list | 336, 332, 336 | 267, 210, 269 | 60 to 61 | 47 to 51 |
| Feed page of 100 | 146, 132, 139 | 60, 44, 54 | 22 to 23 | 6 to 7 |
| 404 of a file | 315, 297, 312 | 163, 160, 167 | 83 to 89 | 38 to 41 |

The target of a tenth is missed. The second column includes all other changes since `04f48ff`; surveys were not timed alone. Both subtract 2.6 to 3.9 cores of lease renewals, which the fill had started.

The wrong guess was that a message costs the same however many there are. A twelfth of the messages saved a fifth of an empty list's CPU: a visit to a node takes 1 to 2 ms, where the earlier messages had shared their wake-ups.
A short profile at 2 x 7 is flat, with 30 to 38% in Go's scheduler and under 10% in the rows. At that cost even the roofline of 80 visits is 80 ms.
A tenth needs a design that does not visit every node, such as an index that is partitioned by tenant or by file. Dropping the preview would save a third of a list's visits.

In these runs the probes went to a random node of the peer site, so many of the first lists opened a connection. They now go to a fixed one, which was not timed.

**Found on the way.** A search for references that outlasted its node's shutdown panicked on the closed DB, once in the virtual-time tests. The shutdown now waits for it.

## Throttle

The tenant throttle charged a page two rows per shard, and a 404 only as a download of 4 KiB. Each survey now costs one row per shard and eight per node. A 404 is charged once both sites' replicas lack the file,
so that downloads of existing files are never refused for it. Its 429 therefore follows that lookup. Concurrent 404s share a search, but each pays in full. The search for a file that a step names is not charged.
