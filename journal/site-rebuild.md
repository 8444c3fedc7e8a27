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

**Not done.** A seeding still starts over if the sending leader changes, because only that replica holds the snapshot.

## One background budget

Repair, moves, handoffs, scrub and compaction each slept for a multiple of their own working time, so their shares added up. They now pay one token bucket per node, with weights that keep each one's share when it runs alone.
Tokens are time and not bytes, which keeps the old property that a slow disk slows the work, and needs no setting. Work that waits for the link is left out: charging its round trips would have taken
a comparison of 1,024 groups from about 4 s to 60 s (computed, not measured). Cleanup rounds keep their own pause, because one node drives them for the whole site.
