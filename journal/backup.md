# Backup and restore

A mistaken purge, or the loss of both sites, could be undone only by rolling back every disk. [docs/backup.md](../docs/backup.md) describes the result.

## Finding changes

| Option | Verdict |
| --- | --- |
| Compare every envelope in each run | Kept as the fallback. Its cost grows with the store. |
| A new index of changes | Rejected: one more write per step, and a backfill. |
| Read the feed rows after a position of each log, with one seek per tenant | Chosen. The rows exist at both sites and outlive a purge. |

A position is safe only while no site can reuse it. The first idea was to void a cursor at every cold start, but then each failover costs a full scan.
The second was to keep only positions that both sites have, but those stall during an outage. So a cursor has one part per site, bound to that site's run id,
its bootstrap id and the groups of both logs. A scan of one site renews the other's part from the positions that both have. Every run asks both sites, because
during a cut each accepts creates. In virtual time, two failovers under load needed no full scan; a rebuild and a rollback of all machines did.

Scans ignore finality. Each envelope that they name is read like a client's, so no new rule decides what is final.

The first version read each envelope once per run, arguing that one read after the start covers the run. That is true of the run, but not of its cursor. An independent check
found two acknowledged signatures missing from a complete backup: the second site's scan had listed them after the read, and the cursor passed them for good.
A read that fell over to the other site could miss a tentative step in the same way. A scan now gives each change's version. If the stored record is older,
the envelope is read again at the site that listed it, and stays in the checkpoint until that succeeds. Reading again after every listing would also be right, but doubles the reads.

A policy is copied as a scan finds it, because no takeover voids a change of one. One case remains: if a site loses its disks with an unconfirmed release, the cluster keeps that hold and the backup does not.

A purge that is in flight when a site fails once kept every run incomplete until that site returned; see [K34](bugs/purge-in-flight-at-outage.md).

## Other decisions

| Problem | Choice | Rejected |
| --- | --- | --- |
| The 503 of a full restore must reach both sites and survive restarts | A signed key change, like the import of the seal keys | The site map, which a wipe loses; a flag in every shard |
| A tombstone has no time, and `--purged-since` needs one | Read it from the purge's feed row | The time of the run, which would bring back earlier, intended purges |
| A damaged repository must change nothing | Verify before the first change, which reads everything twice | Stopping halfway |
| A long chain | One merge | Pieces, between which a completed envelope could expire |
| Which files are shared | The client guesses | Asking the reference index, which knows only its shard |

## Deleted objects

A listing cannot show a deleted object. The first design counted envelopes and policies in the checkpoint. An independent check then deleted a tombstone:
`verify` passed, and a restore would have revived the purged envelope. A rolled-back hold or envelope also kept the counts.

| Option | Verdict |
| --- | --- |
| More counts | Rejected: a rollback of one object changes none. |
| A sum of the hashes of all names, per shard | Rejected: a killed run leaves the sum unknown, and computing it again from the listing would hide a deletion. It cannot name the object either. |
| An index that replaces the listing, with one writer | Rejected: no timeout may break a lock, so a killed run would block the next one. |
| **An inventory of names beside the listing** | Chosen. Sorted segments per shard, merged by size, and listed in the checkpoint. |

The inventory needs no recovery after a crash. A run records each envelope that it visits, also one that it finds stored, and commits the records with the cursor.
The next run starts from the same cursor, and so records what the killed one wrote. Each checkpoint is consistent by itself, so concurrent runs may overwrite each other's.
Only the deletion of merged segments needs exclusion: a run does it when it holds the only lock.

A bundle may be missing only if another contains its last step, or beside the mark `pruned`. That mark spares `prune` any write to the inventory.
Policy names have a generation instead of a hash, because the inventory would keep the hash of a hold's name after its erasure.

Writing the tests found two more faults of the kind. An empty object could stand for any mark, so each object now starts with its name. And `prune` deleted a needed shared file
whose reference objects were lost, so it also reads the references from the inventory.

Killing a run with SIGKILL showed a third: its unfinished upload is in no listing, so `prune` left that part of a purged envelope. It now erases by prefix.

In release 0.3 each line replaced the earlier ones, which both [invented](bugs/overlapping-runs-damage-inventory.md) and [hid](bugs/deleted-former-branch-unreported.md) damage. The lines of envelopes now add to each other.

## Speed

Each envelope has five steps and one file of 100 KiB, and is open. The first figures are single runs on a shared, loaded machine, and served only to find bottlenecks.

| Run | Result |
| --- | --- |
| `scripts/measure-backup`, 1,000 envelopes, directory | The store wrote 581 MB/s, a backup 74 MB/s, and a restore reached 40 MB/s. A run after 1% more envelopes took 12% of the full one. |
| The same with MinIO | 148, 62 and 35 MB/s, and 14% |
| 4,000 envelopes, with 32, 64 and 128 in progress | 5.4, 2.7 and 1.8 s |

Garbage collection was the first suspect, but the time fell with the concurrency, as it would if each read waited for a round trip between the sites. The read of an open envelope does.
Sixteen times as many envelopes as transfers are therefore in progress. One run after that change took 4.2 s, so its gain is not established.
The profile also showed a fifth of the client's time in creating each envelope's directory.

Pacing first charged a read its elapsed time. With a round trip of 30 ms that allows a node 66 open envelopes per second, so the charge is now capped by the size of the response.

### On an idle machine

Three runs each with 8,000 envelopes, on 32 vCPUs. The six nodes and the repository share one disk. Rates are in MB/s.

| | Directory | MinIO |
| --- | --- | --- |
| The store writes, reads | 471-527, about 15,000 from the page cache | 139-181, 709-802 |
| Clients fill the cluster | 189-196 | 171-195 |
| Full run | 244-262 | 115-138 |
| A run after 1% more envelopes, as a share of it | 5.1-6.0% | 3.4-4.8% |
| `verify` | 455-502 | 267-302 |
| Restore | 116-143 | 109-116 |
| Signers' p99 beside full runs, as a multiple | 1.14, 1.14, 1.17 | 1.09, 1.22, 0.93 |

| Miss | Bottleneck | Change |
| --- | --- | --- |
| The 1% run | A run without any change takes 0.15 s: the start of the process, the connections, and the commit of its completion. The 80 envelopes add 0.02 s. | None. The share falls with the size. |
| The restore | It is a `verify` plus an import. The import alone has the rate at which clients fill the cluster, which writes six copies to the one disk. `verify` used only five cores, with the collector running every few envelopes. | `GOGC=400` under a memory limit. Overlapping the two parts was rejected, because a damaged repository must change nothing. |
| The signers | The pacing allowed about 2,400 envelopes/s, nearly the unpaced rate. A follower needs that rate at peak load, but a first run does not. | A comparison's reads also pay a budget of their own, at four times the price. Its queue is separate, so that it delays no repair. |

[docs/performance.md](../docs/performance.md#backup-restore-and-erasure) has the runs after these changes. They are from another machine of the same type, with 10,000 envelopes, and did not alternate with the runs above.

| Result | Remark |
| --- | --- |
| `verify` doubled its rate, and a restore rose to that at which clients fill the cluster. | The peak memory doubled too. |
| Signers beside a first run are at 1.03 times their p99. | The repository also moved off the nodes' disk, so the gain of the pacing alone is unknown. |
| A run without changes takes 0.04 s, but one with 10 envelopes still 0.19 s. | So the start of the process was a wrong guess for that fixed cost. Its cause is not found. At this rate, 5% needs about 15,000 envelopes (computed). |

## The goals at release 0.3

[Performance](../docs/performance.md#backup-restore-and-erasure) has the runs.

| Goal | Result |
| --- | --- |
| A full run at half the store's rate | Met at 10,000 envelopes, missed at 1,000 |
| A restore at half the store's rate | Missed. It reaches the rate at which clients fill the cluster. |
| A run after 1% of changes in 5% of the time | Missed: 5.6 to 7.3% at 10,000 envelopes |
| Flat memory | Met by a run. A restore grows to the collector's limit. |
| Signers within 1.1 times their p99 | Met beside a backup. Missed beside an erasure pass, with 1.11 and 1.26. |
