# Voiding a bulk send

## Problem

A bulk send with the wrong document had no undo. One `void` per envelope takes a round trip between the sites, and a trial integration
estimated 25 minutes for 20,000. The goal was 30 s for 50,000, beside signers, also for sends that release 0.2 stored.

## Design

`POST /v1/bulk-sends/{id}/void` lists the rows by `bulk_send_id`, and submits an ordinary `void` for each open one. It adds no stored state and no replicated rule:
release 0.2 already maintains that list. The steps go in batches per shard through the [window of bulk sends](bulk-send-window.md), and carry the flag `is_bulk`, without which they would count as the signers to whom that window yields.

| Question | Choice | Rejected |
| --- | --- | --- |
| Where the loop runs | In the node | In the client: each language would need its own pacing, and 50,000 HTTP requests would queue with the signers' and share their admission. |
| | | One marker per shard that voids all rows: each envelope needs its own step in its hash chain anyway, and seeding, merging and backups would need rules for the marker. |
| A long operation | Requests of about 1 s with a cursor | A stream of progress lines: generated clients cannot parse it. One silent request: it breaks the limit of 4 s. A background job: it needs replicated state and an owner after a handoff. |
| Finding the rows | The list | Deriving the ids from the key and the row count: the id of a send is only a digest of its key, and the store keeps no row count. |
| Counts | By the rows' status, summed in the cursor | "Voided by this call": after a lost answer, the same rows would count as already terminal. By status, every repeat gives the same counts. |
| Idempotency | A random request id | A key per row: an envelope accepts only one void, and a client could have used that key. |

The three ways in which a plain loop over the list would report too much:

- **An incomplete list.** A site that is cut off omits the open rows that the other site orders, and cannot count them. So `unavailable: 0` proves nothing, and `complete` is a member of its own. The Go client then tries the other site, which may be their home.
- **A send that is still running.** Lists are newest first, so its later rows appear ahead of the cursor. The last request therefore lists `sent` and then `awaiting_seal` anew, and claims `complete` only if both are complete and empty.
  In the other order, a row that is signed between the two would be in neither. This proof does not rely on the cursor, which the client could alter.
- **A refused void.** A 409 does not say whether the row was completed, or voided by a concurrent request. The page is listed again instead of counted.

A page whose voids time out is repeated while any of its rows changes, and is counted as unavailable only after a whole request without a change. So a pass always ends.

A repeat of the bulk send can still create rows that were missing. A stored "cancelled" mark could refuse them, but a site that is cut off would not have it, so it could not be a guarantee.

## Time

On 32 vCPUs with 2 x 3 nodes, 12 shards and a 30 ms round trip. The first version (6abe421) counted a void as one row of the window. From `BenchmarkBulkVoid` in `test/timing`, in three runs:

| Rows | HTTP | Go client | CLI |
| --- | --- | --- | --- |
| 100, ms | 165, 165, 176 | 171, 163, 159 | 190, 192, 189 |
| 50,000, s | 5.1, 4.5, 4.7 | 5.2, 5.3, 5.4 | 5.3, 5.6, 5.5 |

The interfaces hardly differ. The gap was beside signers: the void took 10.0 to 10.8 s, although the signers ran only during its first 5 s. I had expected the window to behave as for a bulk send,
which takes about 4 s there. The figure fits a window at its floor of 96 rows, or 2,000 rows/s, so with signers throughout it would take about 25 s, too close to the goal. That is an estimate; it was not run.

A void now counts as a quarter of a row (c423027). From `scripts/measure-bulk-void`, with 3,000 actions/s during the whole void. The host withheld CPU time in the first run.

| 50,000 rows of site a | Duration, s | p99 of creates and signatures over 13 s, ms |
| --- | --- | --- |
| No void (4 s) | | 80, 60, 51 |
| Without signers | 4.8, 5.1, 4.9 | |
| At site a | 10.4, 9.1, 8.8 | 90, 66, 68 |
| At site b | 10.8, 9.1, 8.8 | 100, 70, 71 |

No signer's request failed. Without signers the void still takes four times as long as the send (1.1 to 1.3 s), and the larger window did not change that. So the bound is probably the chain of 50 lists,
each of which needs the previous one's cursor, and loads its envelopes to build summaries. A cursor per shard and a list of bare ids would remove both, but need a new shard operation. That was not built.

## The JSON array

Generated clients cannot parse NDJSON, so `Accept: application/json` selects an array of the same objects. Plain content negotiation would have broken programs
that follow the manual of 0.2 through a library whose default is `application/json, text/plain, */*`. So a wildcard keeps NDJSON whatever its weight. The Go client of 0.2 sends no `Accept`.

For 50,000 rows the array took 1.33, 1.52 and 1.12 s, and NDJSON 1.31, 1.19 and 1.08 s (`BenchmarkBulkAnswer`). The array always ran second, on a fuller store.
