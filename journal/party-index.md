# The index of parties

## Problem

An erasure request, or a page "my documents", needs every envelope in which an address is or was a party. Only the inbox had an index, and its
row disappears with the signature. The new rows are written on six replicas, on the path of the main job and of a bulk send, and stored envelopes lack them.

## Rows

Only the last option was built. The counts are writes per envelope and replica.

| Option | Two signers | Row of a bulk send with one signer, at its create | Defect |
| --- | --- | --- | --- |
| A row per address, without the status | 2 | 1 | `status=awaiting_seal` for a company's own signatory would load all of that person's envelopes. |
| The status in the row's value | 4 | 1 | The same scan, without the loads, and a second key layout for seeding and the list merge. |
| A term per address in the existing layout | 6 | 1 | A bulk row gains a ninth write. |
| **The same, only for addresses that are not pending** | 4 in parallel, 6 in turn | 0 | A query reads one more range. |

A pending party already has its inbox row, so the list is the union of that range and the party term's. The party term is the inbox's digest with one bit
flipped. That needs no second SHA-256, and the rows of one person are adjacent. The rows are a function of the envelope's state, like all list rows, so a purge,
a voided step, a merge, a seeding and a restore needed no code. The simulation now counts list rows against the steps.

The state keeps replaced addresses in an immutable linked list. A copied slice would cost 26 MB to load an envelope with 1,800 reassignments.
The old comparison of terms before and after a step was quadratic, which with that many terms is millions of comparisons per step; the terms are now sorted.

I also removed duplicate terms, since the rows stay the same. That was wrong: replicas compare the writes that they issue, and release 0.2 deletes a row once per
duplicate. Two pending parties with one address then quarantined the replicas of a mixed group. My upgrade tests had only distinct addresses. See MV1 in [upgrade.md](upgrade.md).

## Backfill

I began with a cursor of its own, and then saw that the envelope count of [usage](usage.md) has the same rule: an envelope counts once the cursor has passed
its first step. Both now share one Raft command, one cursor and one read of the steps. An envelope ahead of the cursor gets no party rows, even from a new step.
So the rule needs no check of the cluster version, and a seeding that copies half an index copies the cursor with it.

A leader of release 0.2 would ignore the new field and return all of the tenant's envelopes. Below cluster version 5 the API node therefore answers by itself,
with an empty page and `complete: false`.

## Combining filters

The other three filters exclude each other, but "did this person get that bulk send" is a natural question. Scanning one index and filtering by the other
is slow whenever the wrong one is scanned, and a shard cannot tell from a digest which is smaller. Both ranges have the same order, so the shard seeks in them in turn.
After 32 misses in a range it ends the page early, which cursors already allowed.

## Cost

`serafin bench --rate 3000 --duration 12s` on `serafin dev`, then four bulk sends of 50,000 rows, on an AMD EPYC with 32 cores, in four alternating runs.

| | `b396621d` | `54138da3` | Medians |
| --- | --- | --- | --- |
| Server CPU per action, ms | 2.642, 2.560, 2.558, 2.633 | 2.609, 2.621, 2.615, 2.691 | +0.8% |
| p99 of a create or signature, ms | 51.3, 46.6, 46.0, 47.3 | 47.3, 47.3, 47.5, 52.1 | +1.0% |
| Last bulk send, ms | 1,161, 1,044, 1,039, 1,078 | 1,023, 1,016, 1,058, 1,169 | -1.9% |

All three differences are inside the range of either commit.

`scripts/measure-backfill` upgraded 300,000 envelopes of one step from `04f48ff` to `1be634a1`, on the same machine, with 3,000 actions/s. The list was complete 11 s after
the cluster was in sync, in each of three runs. The window of the backfill also has the cold caches of the restart, and the usage rows; these were not separated.

| | During the backfill | After it |
| --- | --- | --- |
| p99 of a create or signature, ms | 71.1, 66.3, 64.6 | 52.3, 50.8, 50.5 |
| Server CPU per action, ms | 4.13, 4.08, 4.07 | 2.83, 2.88, 2.77 |

## Time of a list

`go test ./test/timing -bench PartyList -benchtime 3x` at `e689b357`, with 100,000 envelopes and a round trip of 30 ms. Each cell has the medians of three runs, in ms.

| List | HTTP | Go client | CLI |
| --- | --- | --- | --- |
| A person's only envelope | 35, 36, 37 | 35, 36, 35 | 60, 59, 63 |
| The one of 100,000 that is also in an inbox | 34, 34, 35 | 34, 34, 34 | 58, 57, 62 |
| The first 50 of 100,000 | 102, 101, 70 | 100, 102, 69 | 122, 120, 100 |
| All 100,000 | 7,133, 7,105, 7,102 | 7,473, 7,598, 7,216 | 7,619, 7,758, 7,399 |

The interfaces differ by the start of a process. The largest gap is the one between the first and the third row, and it is not the index's: a list without any filter took 100, 136 and 69 ms
for its first page, and 7,471, 7,187 and 7,195 ms in all. The rows of a bulk send reach a shard in batches with one creation time, so a page probably comes from few shards,
and needs further rounds of one round trip each. Asking the remaining shards for the whole rest of the page in the second round should bound that. It was not tried.
