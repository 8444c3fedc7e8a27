# Files that neither site has

**Problem.** With all six copies of a file lost, the status stayed `in_sync`, and only a log line told of it. If the file was on an owed list, the
sites instead stayed in `catching_up` for ever, which also stops cleanup and `site drain`, unless someone could upload it again.

**Choice.** Each node keeps a table of at most 1,024 losses in the file `lost-files`. The status counts their union as `files_lost`.

| Found by | Effect on the state | Ends when |
| --- | --- | --- |
| A damaged copy, in the scrub or a download | None | The site holds or has collected the file, or an operator accepts the loss |
| The check of a record read | `catching_up` | The same |
| The catch-up | None; the owed list already has one | The same, or 30 s after the last report |

`serafin site accept-lost-files` marks the entries on all nodes. The catch-up then settles such a file, but only after finding it absent at both sites
once more. Otherwise a transient failure could settle a file that had been uploaded again as `single_site`.

Options rejected on paper:

- *Every loss ends `in_sync`.* A damaged copy may be the part of a rejected request, which nothing references. The state would be wrong until an
  operator acted.
- *The table in the site map.* It would be exact across node replacements, but puts a write per damaged file on the group that every repair needs.
  Reads and the owed lists find a forgotten loss again.
- *Counting what the gate misses.* The gate also waits for steps that were never acknowledged.

Owed entries expire because `declare-destroyed` removes their steps, and a report in flight at that moment would stay for ever.

Limit: a loss is known only once the scrub, a request or the catch-up has met it.

## Isolating a lost file

Acceptance runs showed three wrong results. One `view` of an envelope with a lost file blocked the peer's gate, and with it the shard. The file
answered 404. Its envelope took `two_site` signatures, and was sealed on the evidence of an index entry.

| Change | Rejected |
| --- | --- |
| The gate passes a file that both sites certainly lack. The shard owes it, and names it in its header and reports, so no confirmation covers it. | One flag per shard, which adds a round trip to every envelope's receipts. A timeout, which proves nothing. |
| It first requires a reply from the peer's current group. | Without that, a wiped site's unacknowledged entries would pass, and their owed files would block its seeding. |
| 404 and 422 need every shard's word that no envelope lists the file, at both sites. | Using the table of losses, which a deleted directory forgets. |
| The node that finds a loss tells all others before it answers. Steps and receipts verify only such files. | Verifying every file for every action: one more hop and a read of 400 KB on the main path. |
| The sealing step reads its files while it pins them. | Checking after the append, when the seal already exists. |

Two parallel signers could both pass the leader before either applied, so that the second sealed unverified. `must_not_seal` returns such a
request to the leader.

`go test ./internal/blob -run '^$' -bench Seal`, three runs on a 32-core VM at a load average of about 100:

| Document | Pin | Pin and check |
| --- | --- | --- |
| 4 KiB | 311 to 326 µs | 306 to 406 µs |
| 400 KiB, cached | 321 to 379 µs | 381 to 433 µs |

## The cost of an unknown file

Open-loop `HEAD` requests for random hashes, with 3 nodes per site and 256 shards. One run of 3 s each, on the shared VM:

| Version | Load average | p50 at 50/s | p50 at 2,000/s | Failed at 2,000/s | CPU per request at 2,000/s |
| --- | --- | --- | --- | --- | --- |
| `05315de`, which asks no shard | 45 | 35 ms | 35 ms | 0 | 2.2 ms |
| One call per shard and lookup | 41 | 87 ms | 5 s | 61% | 14.6 ms |
| Batches every 26 ms, one call per node | 125 | 92 ms | 2.4 s | 0; 58% in another run | 6.3 ms |
| The same, one batch at a time, every 102 ms | 102 | 162 ms | 0.9 s | 0 | 4.7 ms |

The guess that calls dominate was wrong: after batching, 40% of the profile is one Pebble iterator per key and shard. Skipping the shards for a
covered group would remove that, but is unsound, since two sites that have both lost a file certify each other.

With 20 nodes per site at 2,000/s and a load average of about 145, the last of these used 5.8 ms per request and answered 5.6% with 503.
`05315de` used 3.3 ms and failed none.

### Reading the index off the event loop (chosen)

- The search starts when this site misses the file, and asks both sites at once, so it shares the fetch's round trip. The peer is always
  asked: an idle shard holds no lease, so leases rarely covered all shards.
- A node reads all its led shards with one iterator. A leader gets a task only if its Raft lease has expired, or it has written a reference
  since the last search, which may not be in Pebble yet.
- Searches start every 10 ms, at most four at a time.

Same setup, alternately, at load averages of 22 to 71. The first run had an empty store, and the others followed 3 s of `serafin bench --rate 1000`.
The three changes were measured only together.

| Version | p50 at 50/s, ms | CPU per request, ms | p50 at 2,000/s, ms | CPU per request, ms |
| --- | --- | --- | --- | --- |
| `05315de` | 37, 43, 36, 36 | 20, 16, 18, 20 | 104, 255, 44, 34 | 1.9, 1.3, 1.5, 2.6 |
| One batch every 102 ms | 135 | 47 | 944 | 5.5 |
| Chosen | 37, 48, 37, 37 | 34, 35, 36, 37 | 76, 485, 45, 47 | 2.9, 3.6, 4.7, 4.6 |

No request failed. The latency is back, but the CPU is still two to three times that of `05315de`, so removing the tasks saved less than
expected. The rest was not profiled. Each search still calls every node, seeks once per key and shard, and renews idle leaders' leases.
Neither the Go client nor the CLI sends a `HEAD` before an upload.
