# File cleanup

## Problem

Unreferenced files must go, a referenced one never, while a bulk send adds 50,000 references at either site. A round may cost only in
proportion to its candidates. The shards already had a reference index, epochs and released lists, and the pack store had pins.

All figures are from a 32-core VM that was shared with other builds, at load averages of 70 to 230. Each is one run unless it says otherwise.

## Where candidates come from

| Option | Result |
| --- | --- |
| A queue row per file in the index | Not built: a second write and a delete for every upload, and a merge with the in-memory changes |
| A cursor in the pack log | Built. Uploads pay nothing. The log is in order of time, so the cursor simply stops at the grace period. Listing costs 5 to 6 µs per file |

A cursor cannot skip a file that must wait, so such a file is appended to the log again as a record without payload. Compaction marks what it
copies from behind the cursor; otherwise each delete would cause up to three more lookups in all shards.

## Shard hints: measured and skipped

20,000 referenced files, three nodes per site, one round at each site:

| Shards | Round | CPU per candidate and site |
| --- | --- | --- |
| 12 | 2.0 s | 0.15 ms |
| 256 | 8.3 and 9.3 s | 1.4 ms |

Shards are asked in waves of 16, and a file leaves the list at its first reference, which halves the lookups. At three files for each of
1.5 million envelopes a day, 1.4 ms is 0.07 cores per site, or up to three times that when the replicas' pages do not coincide. A hint would have to be durable for the
24 h of the grace period, which means a log record on two nodes for every pin, on the path of a request. That is not worth it at this rate.
It would be at a sustained 1,500 files/s: two cores per site, and near the 2,200 candidates/s of one round.

## The floor after a restart

The plan was a floor of the site map's current epoch plus one. A node starts from a cached map, which can be one epoch behind a pin that it
took from another node's message. Reading the current epoch needs the site map's quorum at each start. Instead a round learns each node's random start id
before it commits its epoch, and the delete carries the id. The epoch is then above every pin that the node lost. The floor from the cached map stays
as a second check; the simulation shows that it alone loses a referenced file.

## Whose clock

A cutoff computed by the round's node is wrong by the clock difference. A duration that each node applies to its own stamps survives an offset,
but not a clock that is set forward. So the pack store has its own clock, which counts only the time for which it is open. Every error then
lengthens the grace period.

## Not every upload renews both sites

Three paths leave an old upload time on a held file: the drain of a `single_site` upload and the retry of a large push only pin at the
peer, and a substitute hands off its copy without its time. Adding a renewal to each would still leave the next such path. The round instead
asks all nodes of the file's list at both sites before it deletes. That also keeps a replica which missed a pin from deleting its copy just to have it repaired.

## Downloads kept files alive

A download of a file that only the peer has stores it. The sites delete at different moments, so a client that polls both copies the file back
and forth. With a grace period and an interval of 1 s, after a restart of one site, an unreferenced file lasted 4.5, 33 and 36 s. Now a replica
remembers its last 65,536 deletes, and a download of such a file is served from the peer without being stored: 1.9, 2.5 and 2.7 s. The first
attempt to show the problem failed, because both sites had started together and their rounds coincided.

## Idle cost

With 40 nodes per site and an interval of 1 s, a node used 26 ms of CPU per second, against 5.5 ms without rounds. The guess was the site map
commit that counts the round; without it the figure was 24 ms. The cost is in the shards: listing the released files confirms leadership and
keeps the leases renewed. With 256 shards on three nodes per site, a listing that does neither lowers 94 ms to 33 ms, against 11 ms without rounds.

## The simulation

Uniformly random faults found the removal of the fresh epoch at seed 81, of the placement version at seed 42, and of the epoch gap not
in 100 seeds. Injecting faults just after a pin was not enough either: moves rewrote files and so masked lost queue entries. With a set of faults
per run, and tasks that run in bursts so that others stall, each of the 11 rules fails within 5 seeds.

## Full scale

Two bulk sends of 50,000 rows raced purges across a link cut and a site's death. One of two runs passed, in 111 s, of which 80 s were the voids and purges of 99,999 envelopes.
In the other a request timed out for 30 s, most likely a purge, which needs an attached shard: the record backlog of the cut took that long to cross. No file was lost.
In isolation, the sites were in sync 28 s after a cut of about 2 s during those bulk sends (three runs), and after 11 s without the pacing of
the record backlog. A larger credit for live records, the first guess, changed nothing (27 s).
After the pacer was kept from sticking at its floor, a third run passed in 91 s.

A bulk send of 50,000 rows that lost its site after 3,457 rows, repeated at the other, made one envelope per row.

## Rounds that scale with the nodes

A round deleted at most 4,000 files/s at any size of site. It took 512 files at a time through five calls in series, and paused even for the round trip to the peer site.

Now a batch has 1,024 files per node, and the round trip causes no pause. The search for references has one lane per two nodes. Each lane passes its files through
all groups of 16 shards, starting at another group, so a file still leaves at its first reference. With 256 shards, 32,768 files take 1,568 calls in series with one lane, and 104 on 32 nodes.
A round on every node was not built: each file is in three nodes' queues, so it would be looked up three times.

| `scripts/measure-cleanup`, shared machine, single runs, files/s | 3 nodes per site | 8 |
| --- | --- | --- |
| Before (60,000 files) | | 2,900 |
| 512 files per node | 4,200 | 6,800 |
| 1,024 | 5,400 | 9,500 |

Another run with 512, beside other tests and overlapping its load, examined only 2,200 files/s and postponed a quarter of them. Larger pages were not tried, since each header can cost a disk read within the call's 5 s.

## All rules in release 0.3

### A round

Each site cleans its own disks. The leader of the site map runs the rounds (`internal/store/gc`); overlapping rounds are safe.

1. It reads one page of candidates from each node and each shard. With none, the round is complete.
2. It commits a fresh epoch in the site map, once per round.
3. It asks every shard for references. A shard commits the epoch before it answers, and from then on accepts a new reference only
   to a file that was pinned at that epoch or later. Unconfirmed [copies](../docs/files.md#missed-deletes) of referenced files are then confirmed.
4. It asks each unreferenced file's replicas and substitutes whether they would delete it, and asks the peer site whether the file is
   inside the grace period there. One objection keeps all copies.
5. It sends the deletes. Each node checks its conditions again, atomically with the delete.
6. It postpones the files that a node may still hold, settles the pages and reads the next ones.

A round is canceled if a shard does not answer or is not in sync with its peer, if the peer site cannot be reached, or if the file
placement changes. So nothing is deleted during an outage or a catch-up. Batches of calls grow with the number of nodes. After each, the round pauses for as long as it took.

### Candidates

| Source | Content |
| --- | --- |
| Each node's pack log, after a cursor | Every upload, repeated upload and repaired or fetched copy, once its grace period has ended |
| Each shard's released list | The files of purged envelopes, and of steps that a takeover voided |
| Each node's [comparison](../docs/files.md#comparison-between-the-sites) | Its files that the peer site has collected or does not need, such as those that a restore has brought back |
| The index of a [restored disk](../docs/files.md#restored-disks) | Every copy from before the restore, once |
| The log of the node that ran the round | Postponed files, one grace period later |

A file that was found referenced is not examined again until one of these names it again.
A file is postponed if it is pinned or inside the grace period, if its placement group is moving, or if a node of its list did not confirm.

### Safety rules

| Rule | What it prevents |
| --- | --- |
| A writer pins a file on two nodes, and a node refuses a delete whose epoch is not above the pin's | The loss of a file that gains a reference after the shards have answered |
| A shard rejects a pin below its epoch, and the writer pins again | A reference that relies on a pin which the delete ignores |
| Each round has a fresh epoch, and a recovered site map skips 2^20 epochs | A delete that meets a forgotten pin of the same epoch |
| A delete carries the start id that the node reported before the epoch was committed | A delete on a node that has lost its pins in a restart |
| No live node of either site may have a replica in [quarantine](../docs/runbook.md#quarantine) | Deleting a file of a step that a merge restores |
| The home pins the files of an unacknowledged step before a merge restores it | The same, if the merge runs after the shards have answered |
| No shard of either site may have an unacknowledged [loss](../docs/runbook.md#lost-steps) | Deleting a file of a step whose disk has yet to return |
| Every shard must answer, and be in sync | Overlooking a reference, an owed file or an express copy |
| A node refuses another placement version | A late delete of the copies that a move has made |
| A node refuses a file whose upload is inside the grace period | The loss of a file that was uploaded again after step 4 |

Requests may be lost, repeated or arbitrarily late. Safety depends on no timeout.

### Clocks

Each node stamps and compares upload times with the clock of its own pack store, which counts the time for which the store has been open.
No time is compared between nodes, and setting the wall clock has no effect. A file is kept until the grace period has ended on every
node of both sites that answers; at most one node of its list per site may be silent. Downtime, and up to 10 minutes after a crash, do
not count, so they lengthen the grace period. A node passes the age of each upload to the replicas before it deletes a surplus copy or leaves a list.
A catch-up or a push that finds a file already present restarts its grace period.

### Missed deletes

A node that was silent during a delete brings its copy back. Repair spreads it, because it may as well be the last copy of a referenced file, and cleanup
deletes all copies one grace period later. So a copy alone does not make a file exist. Each copy has an *origin*, and the first two are *confirmed*:

| Origin | Written by |
| --- | --- |
| Upload | A write or renewal that goes to a write quorum: an upload, a fetch or a push |
| Confirmed | Repair or a move, if the site had proof of the file. Also a round, for an unconfirmed copy of a referenced file |
| Uncertain | Repair or a move, if that depended on a silent node or an unknown age |
| Deleted | Repair or a move, otherwise |

A site has *proof* of a file if it has two confirmed copies, or one upload inside the grace period. A download, or a write that names a hash, asks in this order:

| Question | If so |
| --- | --- |
| Has this site proof? Two lookups normally show it. | The file is served |
| Has the peer site proof? | The same |
| Does any shard of either site reference it? | The same |
| Is a shard, the peer site, or a node that could hold an upload silent? Or may a copy be that of a recent upload? | 503 |
| Otherwise | 404, or 422 for a reference |

A store's clock omits downtime. So a returned copy can cause a 503 until its grace period has ended, unless the other nodes of its list have run since before the delete.
An upload ends that. Neither a rebuild nor a comparison copies an unreferenced file without proof to the peer site. No bytes are deleted on this evidence.
A move does not end before a live former member has described its copy of each file without proof.

### Restored disks

A restored disk brings back deleted files with the origins that they had at the backup. So its node stores a *watermark*, the time of the store's clock at its start.
A copy whose upload time is not later counts as uncertain at best, unless it is an upload that is inside the grace period even if downtime counts. A new upload, or a confirmation, gives it a later time.

| State of the disk | Its copies from before the start |
| --- | --- |
| The anchor file or another process has seen a write that it lacks, also one to another disk of its node | Fall under the watermark |
| Its machine has rebooted, and no verdict on the disk exists yet | Count as uncertain until the verdict, and are not handed off. They fall under the watermark if the node first rejoins as an empty disk |
| Any other | Keep their origins |

Referenced files are served as usual. If two replicas were restored, each download first asks the peer site, or without it the shards.
One grace period after the start, cleanup examines every copy under the watermark, and confirms or deletes it. The position of that pass survives restarts.
An upload or renewal that followed the backup is lost if it reached only disks that were then restored.

### Compaction

A file over 1 MiB has its own pack, which the delete removes. Other files share log packs, which each node rewrites by itself,
starting 1 s after a delete. A pack is rewritten if its live bytes are at most three times its dead bytes plus 8 MiB. A small store therefore
keeps no deleted bytes, and a full pack keeps under a quarter. Compaction continues when
the disk is too full for uploads, as long as its copies leave half of the [reserve](../docs/runbook.md#full-disk) free. [pack-format.md](../docs/formats.md#packs) has the crash rules.

### Scrub

| Check | Schedule |
| --- | --- |
| Checksums and SHA-256 of every file, in key order, read from the disk and not the page cache | One pass in 30 days, but at least 512 KiB/s and at most one pass in 20 s. Each file counts 8 KiB extra |
| Presence and length of the log packs | 1,024 packs every 5 s. The files of a missing or short pack are verified at once |
| Presence and length of files over 1 MiB | Those among 8,192 index entries, at start and every 5 s. After a finding, all of them at once |

The position survives restarts. A damaged copy, whether the scrub or a request found it, counts as absent, and repair copies the file from another
replica. If the site has no intact copy, the node fetches it from the peer site, and repeats that every second until the peer can be reached.
A file that neither site has counts as [lost](../docs/runbook.md#lost-file).

### Comparison between the sites

Each replica compares its file groups with the peer site every 10 s, and at once after a node of the group has stopped, started or lost a
copy. If that has happened to two of its nodes since the last comparison, the group is *uncovered* until a replica lacks no file. Meanwhile the state
is not `in_sync`, `serafin status` reports `files_uncovered`, and steps check their envelope's files of that group. A running seeding or catch-up comes first.
If a catch-up has stalled, the comparison fetches files but owes none, since an owed list may have them already.

| A file that only the peer site has | Result |
| --- | --- |
| Unreferenced, and past its grace period or [without proof there](../docs/files.md#missed-deletes) | Left to the peer's cleanup |
| Otherwise, in an uncovered group; or referenced and over 10 s old | Put on a shard's owed list, and counted in `files_owed` |
| Any other, such as a failed upload | Fetched, with no effect on the state |

Equal groups cost one summary each. Only a bucket that keeps differing, 1/65,536 of all files, is listed.
A node that holds files of a group which no longer lists it serves them. It deletes each once all replicas have it and one has read it, or once cleanup has deleted it on all replicas after its handoff.

### Audit of references

A pass of the audit (`internal/store/audit`) merges the shards' reference indexes with the pack indexes of the site's running nodes. Both are sorted by hash.
The leader of the site map gives each node a share of the hashes, which it merges page by page, so memory does not depend on the number of files.

| A pass starts | Why |
| --- | --- |
| After a file group was [uncovered](../docs/files.md#comparison-between-the-sites), as after a cold start | Both sites may lack the same files, which no comparison shows |
| `--audit-interval` after the last one, or on a leader that has heard of none | To find losses that left no sign |
| Before a node that is down is [removed](../docs/deployment.md#remove-a-node) | It may have the last copies. The pass counts for a minute, and not if two nodes have started, stopped or lost a copy since it began |
| At most 4 s after one that could not restore a file | To restore it once a copy returns |

| A referenced file with fewer than two copies | Result |
| --- | --- |
| A running node of either site has it | Copied to two nodes. Repair adds the third |
| No node of either site has it | It counts as [lost](../docs/runbook.md#lost-file) |
| This site has no copy, and a node that does not answer may have one | It counts as [unavailable](../docs/runbook.md#unavailable-file) |

A pass pauses while the other site is gone, a file group is uncovered, or a shard is unavailable or catching up. It starts over if the site map gets another leader.
If a node of either site is down after a group was uncovered, `in_sync` waits for the pass, but for at most 30 s. In a large site the pages of that time are a random sample.
`serafin status --json` shows the last pass under `audit`, and the leader logs `audit of references ended` when the counts change.

With four nodes per site on one 32-core machine, a pass covers about 70,000 files/s, at 50,000 files and at 500,000. Back-to-back passes add about 20 MiB per node
and at most 6% to the p99 of actions (`scripts/measure-audit ./serafin 500 50000 500000`).

### Background budget

Each node has one token bucket (`pacing.BackgroundBudget`), which gains one second per second. Background work pays its elapsed time times a weight, so a disk or a node
that requests slow down also slows that work. The catch-up and the comparison between the sites follow the link's pacer instead.

| Work | Weight | Share of the time, if nothing else runs |
| --- | --- | --- |
| Repair, moves and handoffs | 0.5 | Two tasks at once |
| The audit's fetches; compaction while further packs are due | 2 | Half |
| Scrub and other compaction | 4 | A quarter |
| The audit's pages | 16 | 6% |

### Limits

- Deleted bytes can stay in a full pack, or in `commit.log`, until the next [erasure pass](../docs/erasure.md).
- A deleted file exists again, for up to one grace period, if a node stores a write of it after a pause that has outlasted the grace period.
- A restore of `files/` without the rest of the data directory is not detected. Its copies, with those of a second node, can prove a deleted file.
- A file stays on disk unreferenced if its queue entries are lost at both sites: with the disk that holds a postponed file, or with a shard that loses its
  majority. Creating `files/REBUILD` on a node ([pack-format.md](../docs/formats.md#packs)) queues the files that compaction has not moved again.
- The list of files to fetch from the peer site is in memory and holds 262,144 files. The comparison finds any other.

### Tests and figures

| Command | Content |
| --- | --- |
| `go test ./internal/store/gc -seeds 1000` | Seeded simulation of two sites with real pack stores. Removing any rule above makes it fail |
| `go test ./test/cleanup` | Process cluster: bulk sends, purges, repeated uploads, outages, disk space and bit rot |
| `go test ./test/cleanup -run Bulk -rows 50000` | The bulk sends at full scale, also under the [history checker](../docs/guarantees.md) |
| `go test ./internal/files/pack -run '^$' -bench 'Compaction\|Scrub' -benchtime 1x` | The first three figures below |

Measured on a 32-core VM with one disk, shared with other builds:

| Figure | 4 KiB files | 400 KiB files |
| --- | --- | --- |
| Compaction of a half-dead pack, with its pauses | 45 to 49 MiB/s | 43 to 167 MiB/s |
| Scrub, per cached file | 15 to 24 µs | 350 to 450 µs |
| Listing one candidate | 5 to 6 µs | 5 to 6 µs |

Asking the shards about one referenced candidate costs a site about 0.15 ms of CPU with 12 shards, and 1.4 ms with 256.
