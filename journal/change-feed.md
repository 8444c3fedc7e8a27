# The change feed

## Problem

An application must learn of every final step of a tenant without polling envelopes: none missed, in order per envelope, and
with a cursor that works at the other site after a failover. A tenant's steps are spread over all shards, each shard has two
logs, a log is trimmed once the peer confirms it, and an envelope's chain moves between the two logs with its home.

## Design

Each step writes one row: tenant, ordering site and log position, mapped to the envelope, version, type, status and party
indexes. Those keys are equal at both sites, so a cursor is two positions per shard. A shard merges its two logs by a Lamport
clock that is stored in each step, and stops the whole merge at the first step that is not final. It needs no lease, because a
reader that lags only delivers later.

Only this design was built. The alternatives below were rejected by argument, except where a result is given.

| Option | Outcome |
| --- | --- |
| One sequence number per site, in apply order | The sites interleave the two logs differently, so the cursor would not move between them. |
| A timestamp as the cursor | A returning site delivers steps that are hours older than the cursor. |
| Merge the two logs by step time | Tried as a mutation. The simulation, whose clocks differ by up to 2 h, delivered version 2 of an envelope before version 1. |
| Event id from envelope and version | After a site is destroyed a version can be used again, and a consumer would drop the new step as a repeat. The id has the log position instead. |
| Party ids and the external id in the row | They can be personal data, and rows outlive a purge. Rows hold indexes, and the reader takes the ids from the history. |
| A purge event only after the peer's confirmation | One purge in flight at a site's death would stop the tenant's feed in that shard for the whole outage. A grant now suffices, since the purge can no longer be voided. |

## Long polls

My first plan was one waiting call per poll and shard. A poll ends at its first event and cannot cancel its other calls, so by
arithmetic one consumer of 256 shards could leave about 65,000 of them in progress. A node now shares one watch per tenant and
shard among all its polls. A watch carries no events: it ends at the tenant's next final step, or after 10 s, and the poll then
reads that one shard. Watches are not operations of the leader, and polls have their own admission budget, so neither takes
capacity from signers.

## What failed

After a purge through the site that is not the home, the home's feed still showed the external id: the home had not yet
received the confirmation, and removed the ids only then. Removing them earlier would have damaged events if the purge were
voided. The events of an envelope with a tentative purge now wait for its outcome.

## Checks

I added a consumer that picks a random site for each page, a reader of lists and expiring envelopes to a copy of the simulation.
2,000 seeds passed. Mutations, with 300 seeds each:

| Mutation | First failing seed |
| --- | --- |
| Deliver steps that are not final | 2 |
| Keep the rows of voided steps | 3 |
| Merge by step time | 48 |
| No new scan of expiry rows when homes move | 224 |
| A rebuilt group starts with logical time 0 | not detected |

## Measurements

One consumer replayed 100,000 events in pages of 1,000, on 12 shards, on a 32-core machine that other builds shared.

| Envelopes stored | Load average | Events/s |
| --- | --- | --- |
| 100,000 | 88 | 48,600 |
| 1,000,000 | 116 | 33,600 |

The cursor had 103 characters. [lists.md](lists.md) has the cost of writing the rows. Not measured: 256 shards, where each page
costs 256 calls. Rows are never deleted, so the feed grows with every step.
