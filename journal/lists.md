# Lists and expiry

## Problem

A signer's inbox and lists by status, time, bulk send and external id must not scan envelopes, must never show an envelope
older than a client has seen, and must say when they are not complete. Their index rows are written on six replicas for every
step, on the path of the main job.

## Design

One key layout serves all lists: a digest of tenant and term, the status, the complement of the creation time, and the envelope
id, 43 bytes with no value. A step compares the envelope's terms before and after, from state that is already in memory, and
writes the difference. Items come from the history at query time. A node asks each shard for twice its share of the page plus 4,
and asks again only the shards that may have more.

Only this design was built; the alternatives were rejected by argument.

| Question | Choice | Reason |
| --- | --- | --- |
| Status as a filter or in the key | In the key of every term | The progress of a bulk send of 100,000 rows would otherwise load all of them. |
| Summary in the row | No | Every step would rewrite every row, and rows would hold personal data. |
| Digest | SHA-256, 16 bytes | With a non-cryptographic hash a user could choose an address that collides with another inbox. |
| Case folding | ASCII only | A delete recomputes the digest, and Unicode's tables change between releases of Go. |
| Waiting for tentative steps | Only for those of envelopes that may have matched the term within the page's range | Waiting for the tenant's last step would add up to a round trip to nearly every inbox of a busy tenant. |
| No lease | `complete: false`, with only fresh items | With 503, no sealer could find its work while a site is down. |
| An action after `expires_at` | Its command appends the expire step instead | The action needs no wait for a timer, and no timing can let it through. |

In the simulation described in [change-feed.md](change-feed.md), a list that ignores the lease failed at seed 1, and one that
does not wait for tentative steps failed at seed 2.

## Cost per step

`go test ./internal/shard -bench ApplyStep -benchtime 1000000x` applies envelopes of five steps to Pebble, four steps per
command. The same file ran before and after lists and the feed were added, alternately. The 32-core machine was shared, with
a load average of 41 to 56.

| Per step and replica | Before | After | Added |
| --- | --- | --- | --- |
| Apply and commit, µs | 29.5, 29.4, 30.7 | 36.9, 37.3, 37.6 | 7.4 |
| Process CPU with flushes and compactions, µs | 50.2, 48.6, 49.5 | 67.5, 73.4, 69.6 | 21 |
| Allocations | 15 | 16 | 1 |

I had expected 3 to 4 µs. A profile of 600,000 steps attributes 4.6 µs of the increase to inserting into the memtable, for 2.4
more writes per step, and about 1 µs to the shard's own code. On six replicas the added CPU is about 0.12 ms per action. Only
fewer rows would lower it, for example one feed row per tenant and command; that was not tried.

## Page latency

`serafin dev` with 3 nodes per site, 12 shards and a 30 ms round trip, filled by `serafin bench fill --rows 1000`. Each row is
1,000 pages of 50 items, open loop at 100 pages/s, alternating between the sites, in one run. Other builds kept the 32-core
machine overloaded, and more so during the second measurement.

| List | 100,000 envelopes: p50 / p99, ms | Load average | 1,000,000: p50 / p99, ms | Load average |
| --- | --- | --- | --- | --- |
| Inbox of a random signer | 5.4 / 13.3 | 89 | 5.3 / 21.0 | 163 |
| Status, before a random time | 10.3 / 28.5 | 90 | 12.6 / 81.4 | 144 |
| A random bulk send | 10.9 / 25.8 | 86 | 16.7 / 46.5 | 132 |
| Newest of all statuses | 8.5 / 17.6 | 88 | 7.7 / 20.2 | 116 |

The list by status missed the target of 50 ms at p99. The medians of two lists did not grow and two did. This run cannot
separate the higher load from block cache misses, which must rise: those two lists read about 144 histories at random places
for each page. If a quiet machine confirms the growth, fetch positions first and only the 50 winners' histories afterwards.

With 3,000 actions/s added at 1,000,000 envelopes and a load average of 118 to 126, the four medians were 20, 148, 42 and 50 ms,
and the p99 values 524, 653, 359 and 121 ms. The actions themselves had a p99 of 1,186 ms, so this shows only that the machine
was saturated. All pages were complete.

After the block cache was enlarged (block-cache.md), `scripts/measure-lists` gave a p99 of 10.4 and 18.7 ms for an inbox and
24.6 and 26.2 ms for the list by status, at 100,000 and 1,000,000 envelopes and a load average near 75. Both are under 50 ms;
the inbox still grew.

## Why the inbox grows

I suspected tombstones, but this fill deletes no list row. One database was filled through the state machine and then asked for
12 rows of a random inbox, as one shard is for a page of 50. Each cell is p50 / p99 in µs of 1,500 queries, in three rounds on a shared machine.

| | 100,000 envelopes | 1,000,000 envelopes |
| --- | --- | --- |
| Size on disk; tables that a read consults | 58 MB; 1 | 620 MB; 4 to 5 |
| Scanning the list rows | 20 / 73, 20 / 86, 19 / 74 | 37 / 139, 40 / 149, 36 / 189 |
| Loading the 12 histories | 158 / 509, 163 / 361, 154 / 321 | 446 / 1,165, 317 / 762, 266 / 881 |

So the cause is the depth of the LSM tree, block cache misses once the data exceeds the cache, and a compaction that was still
running after the fill. Nearly 90% of the time goes to histories. Loading them with point lookups, which Bloom filters can answer, gained
nothing in a second run: a p50 of 433, 307 and 322 µs against 431, 291 and 305. Fetching positions first would load 50 histories instead
of 144, but add a round of calls to every page to save under 1 ms on each node. Nothing was changed.

## Lists and the feed in release 0.3

### Lists

`GET /v1/envelopes` returns a page of summaries, newest first. A summary has no files, steps or metadata.

```sh
curl -s -H "$AUTH" -G "$URL/v1/envelopes" --data-urlencode pending_email=tenant@example.com
```

| Parameter | Selects |
| --- | --- |
| `party_email` | A person's envelopes, of any status: those in which this address is or was a party, in any role. ASCII letter case is ignored. |
| `pending_email` | A signer's inbox: envelopes in which a party with this address can act now. ASCII letter case is ignored. |
| `bulk_send_id` | The rows of one bulk send. Each of its receipts has this id. |
| `external_id` | Envelopes with exactly this id. |
| `status` | One status. |
| `created_from`, `created_before` | A range of creation times. The first is inclusive, the second exclusive. |
| `limit`, `cursor` | The page: 1 to 1,000 items (default 50) after the previous page's `next_cursor`, which works at either site. |

`pending_email`, `bulk_send_id` and `external_id` exclude each other; all other combinations work. Unknown, repeated or empty filters are 400. Continue
until `next_cursor` is absent, because an earlier page can be short or empty. No envelope appears twice in one pass.

Every item is as fresh as a read of that envelope. The member `complete` says whether items can be missing.

| Condition of the answering site | Answer |
| --- | --- |
| In sync | `complete: true` |
| An envelope of the tenant is [forked](../docs/runbook.md#fork) | `complete: false`, without that envelope. |
| The other site is down, cut off or catching up | `complete: false`, with the envelopes that this site can read alone: terminal ones and those that it orders. After a handoff that is every envelope that it knows. |
| With `party_email`: stored envelopes are still being indexed after the [upgrade](../docs/upgrade.md) to cluster version 5 | `complete: false`. Before that version the list is also empty. |
| A shard has no leader, or is [unconfirmed](../docs/recovery.md#cold-starts) | 503 |

A page is not a snapshot across envelopes, and it reads every shard.

### Change feed

`GET /v1/events` returns one event per final step of the tenant's envelopes, and one per purge.

```sh
CURSOR=
while PAGE=$(curl -sf -H "$AUTH" "$URL/v1/events?wait_seconds=25&cursor=$CURSOR"); do
  jq -c '.events[]' <<<"$PAGE"
  CURSOR=$(jq -r .cursor <<<"$PAGE")
done
```

```json
{"id": "...", "envelope_id": "...", "version": 2, "type": "sign", "status": "sent", "time": "...", "site": "a",
 "party_id": "p1", "pending_party_ids": ["p2"], "external_id": "order-17"}
```

| Parameter | Meaning |
| --- | --- |
| `cursor` | The previous page's `cursor`, from either site. Absent or empty starts at the first step. `now` returns a cursor after all existing steps of both sites, without events. It gets 503 while the other site is down, cut off or still sending its backlog, unless that site is declared destroyed. |
| `limit` | 1 to 1,000 events (default 100). A page can be shorter, or empty, although `has_more` is true. |
| `wait_seconds` | 0 (default) to 60. With no event, the request waits this long for one. |

- **Order.** A chain of cursors delivers each event once, and an envelope's events in version order, also across sites and
  failovers. Events of different envelopes have no defined order. A read after an event returns at least its version.
- **Bulk sends.** Each event of a row has `bulk_send_id`, once all nodes run release 0.3.
- **Repeats.** Store the cursor after you have processed a page. If you read a page again, its events have the same `id`.
- **Lag.** An event can arrive up to 1 s after its receipt while `has_more` is false. While the sites are apart, each delivers only what it has, and the
  rest follows. A site that reaches neither its peer nor the witness also holds back the events behind a step that is not final.
- **End.** `has_more` is true if a shard has not answered or holds events back. A request that then finds no other event gets 503,
  except that a long poll waits for events that are held back, and then ends with `has_more` true.
- **Duplicates.** If one key made two envelopes, the `create` event of each has `duplicate_of`, the id of the other, from the moment
  that the answering site holds both. A consumer that stays at one site sees it on the later event.
- **Cursors** do not expire. They belong to one tenant and cluster (otherwise 400), and have about 15 characters per shard, at most 80.
- **After a restore** that lost events, even if a merge has recovered them, a cursor that would skip new or recovered ones gets 400. Read the feed again without a cursor.
- **Purge.** Events are kept forever, but lose `party_id`, `pending_party_ids`, `external_id` and `bulk_send_id` when their envelope is purged.
  The `purge` event comes once both sites have the purge. If the other site fails during a purge, the ids can disappear earlier.
- **A destroyed site.** Its `single_site` steps are lost, although a consumer may have seen their events. A later step then has
  the same `version` and another `id`.
