# Files stored as the bytes that a signature adds

This feature is [removed](removed-features.md). The last commit with that code is 423ab7f. [Its successor](appended-bytes.md) saves only link bytes.

## Problem

A signed PDF starts with its previous version, yet every version crossed the client's connection and the link whole: 1.0 link bytes
per file byte, of which about 0.4 are new in the workload `signed` and 0.13 in `bulk`.

## Design

| Question | Choice | Rejected |
| --- | --- | --- |
| Who joins a derived base and decides the form on disk | The one node per site that verifies the hash. It holds up to 1 MiB of appended bytes, because a multipart body has no part lengths. | Each replica: three reads of the base's appended bytes, and replicas that disagree. Sending the joined bytes over the link: the third signature would cost three. |
| The base's SHA-256 state | The verifying node sends it to one replica, which caches it and otherwise hashes its copy. A state proves itself, since finishing it gives the base's hash. | In the packs: a format change, and old files would need the other path anyway. |
| Candidates for a whole file | The envelope's files, from the shard leader's memory without a lease or a wait for finality, filtered by a fingerprint of the first 4 KiB | A record read, which can wait for the link. A directory by fingerprint: it is empty after a restart, and a bulk send gives one entry 100,000 files. |
| The cost of that search, two round trips inside the site | A wait of at most 20 ms, and none after 16 consecutive misses of a tenant. The search still runs, so one match turns the wait on again. | Streaming at once and aborting on a match: on a fast network the bytes have left by then. |
| The bytes of a matched prefix | Spooled until the upload ends, so a missing or corrupt base falls back to the whole file | Dropping them at the match, which turns a damaged base into a 503 for a client that has sent everything. |
| A repeat whose base is gone | The stored file is compared with the base's hash and the body | Accepting it unread, which would answer 200 to an unknown base or wrong bytes. |
| Catch-up | The form on disk. A batch drains its missing bases at the backlog's pace after it has released its claims. | Fetching bases at live priority, which bypasses the pacer. Draining them under the claims, where two batches can wait for each other. |

Catch-up therefore sends the joined bytes of all signatures since the last whole version, not only the newest.

## Bytes

`WORKLOADS="signed bulk" DURATION=8s scripts/measure-bytes`, one run each of about 320 envelopes on a shared machine, in bytes per
byte of the files as clients see them. "Link only" is the same program with `isStoredDerived` returning false.

| Program and client | Link, `signed` | Link, `bulk` | Packs, `signed` | Packs, `bulk` |
| --- | --- | --- | --- | --- |
| `05315de`, whole files | 1.00 | 1.01 | 6.00 | 6.01 |
| Link only | 0.39 | 0.13 | 6.00 | 6.01 |
| Link and disks | 0.38 | 0.13 | 2.54 | 1.09 |
| Link and disks, `--whole-files` | 0.44 | 0.22 | 2.83 | 1.56 |

The last row includes the signatures that are uploaded with `PUT` before their action, for which no base is searched.

## Round trips

On 2 x 10 machines, where a round trip inside a site takes 3 to 4 ms, `12b4086` signed in 76 to 81 ms at p50 against 48 for a view.
A second signature made five round trips in series: a pin of its base, that replica's pin of the original, the read of the stored
form, the write, and each replica's check of the original. It now makes two:

1. The hash state and the stored form, with the base's own appended bytes. With those in memory a derived base needs no pin.
2. The write, while the writer pins and verifies the original, once per site and not once per replica. A replica pins it only if
   its epoch is later than the writer's.

With `fault slow NODE --delay 1500us` on 2 x 6 nodes of a shared machine, one run each, the stages `file_read` and `local_copies` of a signature fell from
29.4 to 17.9 ms at p50 in `signed`. In `bulk` they stayed at 15 ms; a whole file of 60 KB took 23 ms in a later, busier run, so that setup
does not resolve single round trips.

On 2 x 40 machines a signature then took 82 ms at p50 against 51 for a view, with 4.4 ms for the first round trip, 10.2 for the second and 6.7 at the gate.
The peer site makes both round trips too, and then a third: each replica pins and verifies the original before it answers the gate.

| Change | Round trips in series, here | At the peer site |
| --- | --- | --- |
| Neither | 2 | 3 |
| **Prefetch.** The API node names the original to its partner, which tells the file's replicas. They check it during the write. This only fills the caches of the gate's check. | 2 | 2 |
| **Recent bases.** A node does not read the form of a base that it has found whole and pinned within the last second, such as the document of a bulk send. | 1 | 1 |

With the same delay, 80 actions/s for 7 s, and the programs with and without both changes side by side on a busy shared machine, a signature's p50 at the gate
fell from 4.4 and 3.6 ms to 0.1 and 0.2 in `signed`. In `bulk` it was 0.1 before and after. Whole requests varied by 20 ms and more between runs, and showed no gain.
So the gain of recent bases is a count, not a measurement. At 180 actions/s both programs were overloaded there. A prefetch costs up to four small messages.

**The goal of 10 ms above a view is missed:** the two local round trips take 15 ms. Not built:

- Sending the appended bytes before the hash state has arrived. The gate no longer waits at p50, so an earlier file gains nothing there.
- Sending the step before the local copies are durable. A leader would need a second message before it may append, and a rule for a failed write.
- A connection of its own for appended bytes. Up to 32 KiB they already avoid the large files. BBR paces a rarely used connection slowly (streaming-writes.md),
  and the simulated link has one queue, so it cannot show which effect is larger.

## Wrong guesses

- Round trips inside a site seemed free, because they are on one machine.
- The first version computed a missing hash state with the download path, which falls back to the peer site. An owed base would
  have crossed the link once for its hash and again for its copy. The state now comes only from this site's copies.
- A test required the derived form after each transfer. Under the race detector on a busy machine one transfer stored the whole
  file, which is the intended fallback. The test now repeats with new files.
