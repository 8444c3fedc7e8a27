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
