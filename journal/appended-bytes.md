# Sending only the bytes that a signature adds

## Problem

A signed PDF starts with its previous version, yet every version crossed the link whole. The roofline is the share of new bytes: 0.376 in the
workload `signed` (516 of 1,374 KiB per envelope), and 0.119 in `bulk`. An [earlier design](derived-files.md) also stored files as deltas, and was removed. This one changes only what crosses.

## Live

| Question | Choice | Rejected, without building it |
| --- | --- | --- |
| Candidates | The envelope's files, from the local leader's memory, without a lease | A directory by the first 4 KiB: a message per upload, and empty after a restart or the days between two signatures. |
| Recognizing a prefix | The upload's own SHA-256 keeps a copy of its state every 32 KiB. A candidate then costs at most 32 KiB of hashing, whenever the list arrives. | Waiting for the list before hashing delays the local copies by a round trip. A second hash costs 256 µs per file. |
| The wait for the list | Only the crossing waits, at most 50 ms. The local commits have started by then. | Streaming at once and aborting on a match: on a fast network the bytes have left. |
| `random`, where nothing matches | After 16 misses of a tenant on a node, one file in 64 is searched. The others take the old path, without a message. | Deciding by `%PDF`: a PDF that is rewritten at each signature has it too. |
| The peer's read of the base | It starts when the stream opens. That is once the list and an eighth of the longest candidate have arrived. A wrong guess aborts the stream, and wastes at most eight times the received bytes inside the peer site. | A lookup by the peer itself, which ends no sooner. |
| Memory | At most 1 MiB and a segment are held. If a longer file turns out to have no base, it is pushed from the local copies. | A spool on disk for a rare case |
| A missing or damaged base | The write fails, and the existing resend pushes the whole file. The leader does not list files that the peer may be owed. | Fetching the base there, which the step's push would repeat. |

A body that arrives before the list, as 400 KB do on a fast network, gets no overlap: the list and the peer's read are then in series before the gate.
Extensions have their own statistics for hedges, and none for the estimate of the link's rate. Otherwise every whole file on a slow link would look late.

## Catch-up and rebuild

| Question | Choice | Rejected, without building it |
| --- | --- | --- |
| The hint | The leader derives it from the envelope's steps when it drains a batch. | A field of the owed record: a stored format, and the sender searches nothing during an outage. |
| The test | The receiver reads a chunk of the base and sends its length and CRC-32C. The source omits what matches. | The source hashing the prefix: it would need state between the chunks of a large file, and would not know whether the receiver can read the base. |
| Order | The owed list is newest first, so a base comes after its extensions. A batch adds its missing bases and drains in rounds by depth. It holds no claim between rounds, so there is no cycle of waits. | Oldest first, which delays the envelopes that are being signed. |
| A seeding also lists every file without an envelope | A third pass: open envelopes, all envelopes, the rest. A shard that reaches its last pass early can still pull another shard's extensions whole. | |

A base belongs to the envelope of its extension, so open envelopes still come first. Two batches can now name one file, so a batch that has waited over a second repeats its lookup.

## Safety

No result depends on a hint. The receiving site commits only bytes whose SHA-256 it has computed, as before, and no stored file refers to another. A message names a base
by its hash alone, and the receiver adds the tenant of the file. A client still sends every byte, so it learns nothing about files that it does not have.
A forged CRC makes the joined file fail its hash, and the pull is repeated without the base; a test builds such a collision. A base that is present is pinned, and its grace period is not restarted.

## Link bytes

`RATE=150 DURATION=10s scripts/measure-link-bytes`, 2 x 3 nodes, about 300 envelopes per run. All bytes on the link, per byte of the clients' files. The sizes of `signed` vary between runs.

| | `signed` | `bulk` | `random` |
| --- | --- | --- | --- |
| Roofline | 0.376 | 0.119 | 1 |
| `04f48ff`, live | 1.008 | 1.012 | |
| `04f48ff`, catch-up | 1.047 | | |
| Live | 0.387, 0.388, 0.385 | 0.130 | 1.008 |
| Live, if the 10% of files that are uploaded first name no envelope | 0.455 | 0.212 | |
| Live, directly after `random` by the same tenant | 0.740 | | |
| Catch-up (second figure: 120 envelopes) | 0.396, 0.429 | 0.146, 0.159 | |

An upload before its action has no envelope, so `?envelope=ID` was added. A catch-up needs no such hint.
In virtual time, with one shard, a rebuild of seven envelopes with 6.3 MB of new bytes took 7.0 MB instead of 17.2.

## What it leaves

- A tenant that starts to extend its files sends up to 64 per node whole, which is the 0.740 above. By calculation, a tenant of whose signature files over 16 KiB only a fifth are extensions loses two thirds of the saving, and one with half loses none.
- Pushes and fetches of owed files for a waiting request, and hedges, send whole files.
- If two signers extend the same version, a catch-up may guess the first's file as the base of the second's, which then crosses whole.
- A tenant's 16 searches after a restart, and one in 64 afterwards, do not use the [forwarded crossing](file-routing.md).

## Time and CPU

One machine with 32 cores, 2 x 3 nodes, an unlimited link, 300 actions/s for 4 s, three alternating runs. "Off" is the same program without this feature and the [cache](popular-files.md).

| Workload | p99 of `create_sign` in ms, off | On | CPU per action in ms, off | On |
| --- | --- | --- | --- | --- |
| `signed` | 96, 95, 71 | 88, 102, 93 | 19.5, 13.8, 13.0 | 13.6, 15.3, 15.4 |
| `bulk` | 72, 71, 71 | 70, 70, 72 | 10.9, 9.0, 10.1 | 9.2, 9.5, 9.4 |
| `random` | 43, 161, 46 | 45, 45, 1,306 | 10.7, 12.2, 11.6 | 10.9, 10.9, 11.7 |

These short runs show no gain in time or CPU, and do not exclude a cost for `signed`. In the run with 1,306 ms, 15 actions failed. Its views were as slow and its reads were not,
as in the run with 161 ms, which suggests a stall of the shared disk. That was not confirmed.
