# Rebuilding a wiped site beside a healthy one (Z7, DF1)

## Problem

While a wiped site was rebuilt, 9 of 1,000 actions succeeded at the healthy one in the worst 10 s. Three causes multiplied:

1. The comparison of files waited for a catch-up only while its counts changed. A seeding changes none, so after 5 s every replica listed all files.
2. For each 256 files it asked every shard of both sites for references, 16 searches at a time.
3. A search that had its answer canceled the call to the other site. The loop took that for a failed node and called the next, so each search reached every node of the healthy site, and each of those asked all its shards.

The comparison then owed the files that the seeding owed too (DF1). Five refused pages of the file list, which the overload caused, restarted a seeding from zero.

## Decision

| Change | Why this one |
| --- | --- |
| A seeding counts as progress without a timeout | It lists all files itself. Counting its pages would need a new field, and a slow page would bring the bug back |
| During a stalled catch-up the comparison fetches, but owes nothing. Its listings end after 2 s | No file can then be owed twice, without an index of the owed lists. The state is `catching_up` anyway |
| A canceled search stops. A background search asks its own site first, two at a time per node | A site that has lost only files no longer loads the other's shards |
| The receiving group stores the cursor and the peer's header with each page (cluster version 5). The sender keeps its snapshot for 10 min | A new leader repeats every check of a fresh attempt, and resumes only if its request would tell the sender nothing new |
| A refusal that can be repeated carries a page, and does not count toward the five | It needs no new field, and `04f48ff` treats it as before |

A resumed seeding takes a new id epoch, since its disks may be an old copy of a group that went on to serve. The sender confirms its leadership for each page, so that nothing resumes from the former leader of a lost group.
The models do not cover resumption; the simulation runs it.

**The audit does not replace the comparison.** It sees only referenced files, and a pass reads every index, whereas equal summaries prove a group complete in one round trip.

### A change of the sending leader

Only the leader held the snapshot, so its failure restarted the seeding. Now every replica takes one when it applies the `Reseed`; their rows are equal there.
The question was when a follower may release it, since a snapshot keeps all of a node's overwritten records on disk.

| Option | Result |
| --- | --- |
| A fixed timeout | Rejected on paper: a seeding takes seconds or hours |
| When the replicated state shows the peer's confirmation | Rejected on paper: it never does if the rebuilt site dies |
| **A timeout of 10 min, which the leader renews through the log once a minute, and ends when the peer reports (chosen)** | One command per minute that writes nothing |

A replica that may be an old copy serves no page, although a replay gives it the snapshot. `TestSeedingResumesAfterTheSendingLeaderFails` kills the leader between creates, and audits the rebuilt site alone.
A seeding still starts over if the new leader has restarted or joined since the `Reseed`, which includes the return of the leadership to a restarted node.

## Measurements

`scripts/measure-rebuild ./serafin FILES ENVELOPES 300 30`: 2 x 4 nodes on an idle 32-core machine, the first 30 s of a rebuild, three alternating runs.

| Files, envelopes | Program | Seeding | Healthy p99, ms | Rebuild p99 | Most files owed |
| --- | --- | --- | --- | --- | --- |
| 200,000, 400,000 | `04f48ff` | 6 s | 68 to 70 | 114, 112, 114 | 204,000 |
| | This change | 6 s | 69 | 117, 113, 113 | 204,000 |
| 100,000, 1,200,000 | `04f48ff` | 11 to 13 s | 73 to 81 | 165, 145, 191 | 207,000 |
| | This change (`b576f20`) | 11 to 12 s | 72 to 74 | 109, 109, 112 | 106,000 |

No action failed in any run, so this machine did not reproduce the outage. At the first size the seeding ends before the comparison starts. At the second the release owes every file twice.
The host delayed its first and third run there. The changes were not measured one by one.

**That missed the target of 1.3 times the healthy p99: it was 1.5 to 1.7.** During the seeding the p99 is 47 to 58 ms. It is 130 to 260 ms in the 5 s in which the shards attach, which was not examined, and about 110 ms while files are owed.
Then an action that names an earlier upload first asks the peer to hold it, so upload and action take three round trips instead of two.

| Attempt to save that round trip | Result |
| --- | --- |
| The API node tells the leader which uploads the peer has just confirmed to it | Dropped: the client picks a random node for each request |
| The leader asks a local replica for the upload's age, and leaves small uploads since the peer's return to the gate | In virtual time the create took one round trip in 10 of 11 runs. Dropped: a recent upload that cannot cross would block the shard's log, which `TestFileThatCannotCrossDelaysOnlyItsEnvelope` forbids |

A sound version needs the replicas to learn that the peer has confirmed an upload.

## The waits before an append

I expected the pacing to be the bottleneck. `Server-Timing` showed that it is not: local copies, commit and gate were as fast as in health. All added time was in `confirmation`, in whole round trips.
A throwaway build that traced each slow operation placed it before the append.

| Cause | Change | Its gain alone, in virtual time |
| --- | --- | --- |
| A step asked the peer for an upload that the peer had just confirmed | The API node records the confirmation on one node of the file's group. The leader asks that node and the peer at once, and takes the first answer | 2 round trips to 1. Also in health, for a file over 1 MiB |
| Asked for a shared document that it owed, the peer waited 150 ms for a transfer that nobody had started. This was the unexamined peak at the attach | The question says that the files are not in flight | Not measured alone. The p99 of creates below fell by about those 150 ms |

Wrong guess: that a request with only files never has them in flight. The check for a signature has the same form, and can overtake the previous step's file. So the hint is a field.

`scripts/measure-rebuild ./serafin 100000 50000 300 15` on an idle 32-core machine, with a healthy period of 3 s, in three alternating runs. No action failed. In ms:

| | Before | With both |
| --- | --- | --- |
| Healthy p99 | 67, 68, 68 | 68, 68, 69 |
| p99 of the 15 s | 111, 111, 109 | 81, 82, 80 |
| Of its first 5 s | 142, 129, 112 | 102, 107, 103 |
| Of the next 5 s | 112, 113, 112 | 78, 82, 82 |
| p99 of creates | 267, 266, 266 | 110, 109, 112 |
| Time to `in_sync` | 9, 8, 10 s | 8, 8, 8 s |

That is 1.2 times healthy while files are owed, but still 1.5 times in the 5 s in which the shards attach. Then every open envelope and shared document has a file that must cross before its next step, once.
For the same reason views and signatures by themselves have a p99 of 70 ms against 38.

## One background budget

Repair, moves, handoffs, scrub and compaction each slept for a multiple of their own working time, so their shares added up. They now pay one token bucket per node, with weights that keep each one's share when it runs alone.
Tokens are time and not bytes, which keeps the old property that a slow disk slows the work, and needs no setting. Work that waits for the link is left out: charging its round trips would have taken
a comparison of 1,024 groups from about 4 s to 60 s (computed, not measured). Cleanup rounds keep their own pause, because one node drives them for the whole site.

The backlog now goes through the same `BackgroundBudget`. It holds the throttle and its queue, and the time for reading owed lists, which each shard used to limit by itself with a guess of its node's number of leaders.
No gain in time is claimed. These were not merged:

| Mechanism | Why it stays |
| --- | --- |
| The backlog's own accounts | One scrub or audit page leaves the bucket in debt for up to 2 s, and an owed list is read 64 records at a time. So it pays into the bucket, but does not wait for it (reasoned, not measured) |
| `drainBatches`, `drainWrites`, `drainTurn` | They bound memory and the size of a group commit, and order the pages. A rate does neither |
| The shard's `readPacer` and `pagePacer` | They pace clients' requests, which must not wait for a scrub |
| The shard's `backlogLimiter` | It takes turns in the window of the link |
