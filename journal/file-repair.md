# Negative answers and repair inside a site

**Problem.** A file is durable on any two of up to five nodes. A node with a new, old or damaged disk says "I lack it" about files that it
acknowledged, and with the other holder down that would be a false 404. Repair must find missing copies without a scan, under constant writes.

**Absence.** A file is absent if the whole list lacks it, or if all but one lack it with authority. The first rule needs no state, so a new site
answers 404 at once. A node has authority in a group once it has compared with every other member since its start, the last change of
list and the last loss of a copy. `TestAbsenceExcludesEveryWriteQuorum` enumerates all answers. Races found while designing, each now closed:

- A request that joins a running fetch could inherit a "not found" from before its file's upload. Only a fetch that began after the request counts.
- The pack store drops a corrupt copy before its caller can revoke authority. A group has none while a read runs in it.
- A query could miss a file on a replica before a handoff and on the substitute after it. The substitute deletes later than any query lasts.
- If two members leave a list at once, they can be a write quorum. The others answer "unknown" until those are empty or down.

What remains: the last rule lives in memory, so a node that restarts during such a move forgets it. Placement should change one member of a list at a
time. A second upload of a held file can also drop a corrupt copy, and the group keeps its authority until that write ends.

**Repair.** Events mark groups: a start, a change of list or liveness, a corrupt copy, a hint from a writer. An audit of one neighbor every 2 s finds the
rest. Writes in flight make digests differ, but one equal pair proves equal sets, so a group is sampled up to three times before its differing
buckets are listed. Only events count as under-replication; an audit never does. Each batch is followed by a pause as long as itself.
A periodic comparison with all neighbors was rejected on paper: 40 nodes would exchange 1,560 calls per period while idle.

Measured with 3 nodes per site in one process, on a machine shared with other builds, one run each unless a range is given:

| Case | Result |
| --- | --- |
| New site until all groups have authority | at the first poll, 51 ms |
| Wiped node, 100,000 files of 4 KiB, 1,000 live uploads/s | 5.2 s; live p50 32 ms and p99 36 ms (before: 32 and 46) |
| Healthy site at 15,000 uploads/s | 0 of 136 status polls showed an under-replicated group |
| Idle, with the pack store and transport | 1.7 to 1.9 ms of CPU per node per second |

## What a returning node lists

A bucket is 1/65,536 of all files. With a hot tier of 3 TB per node at 40 nodes it has 1,500 files, and one missed file made the returning node list and look up all of them.
The other replicas listed its bucket in turn, since their summaries differed too. After a restart of 40 s at peak traffic, two thirds of the buckets differ.

| Option | Verdict |
| --- | --- |
| Finer digests, computed on demand | Saves bytes, but both nodes still scan the bucket |
| Finer digests, stored | A new index format, and memory that grows with the store |
| The source lists its log since the node left | Needs a common clock, and covers neither missed deletes nor the listing in the other direction |
| Each group remembers its last 512 added or removed keys | Chosen |

The two nodes exchange the remembered keys of the differing buckets, about eight per bucket, and compare those buckets' summaries without them. If these are equal, the difference lies in the exchanged keys.
Otherwise the bucket is listed as before, so the memory of the keys is never needed for correctness, and a restart may lose it. It takes 24 KiB per group that the node holds: 2 MiB at 40 nodes, and 24 MiB at three.

512 keys are five minutes of a group's writes at peak, after which the node is replaced anyway. `TestReturningNodeListsABucketOnlyIfItMissedMoreThanTheRecentChanges` counts no listing for 1 and 512 missed files, and finds one for 513.
A cleanup round that deletes an hour's files during the outage overflows the memory, but then every bucket differs by about a hundred files. The gain in time was not measured.

## Uncovered groups first

`TestRebuildOwesEachFileOnceAndComparesNoFiles` timed out in about 1 run of 100: the rebuilt site owed nothing, counted 2,990 to 2,997 of 3,000 files, and stayed `catching_up`.
**Wrong guess:** lost files, or a cleanup round that deleted them. Each file was on two nodes, but in about ten groups no single replica had all of them, so those groups had no checkpoint.
With the test's round trip of 1 s inside the site, repair completed 1.5 groups per second, in random order, of over 500 that lacked a third copy. The ten were thus reached after minutes.

Every second pull now goes to an uncovered group. Strict priority was rejected on paper, since a few groups that fail slowly would starve all others. More concurrent pulls would raise the load of every repair.
In 308 runs the case occurred three times, and the site was in sync at 73 to 76 s of virtual time, against 49 s without the case and over 136 s before.

## More sources for a repair

The [ring](site-map-placement.md) gives a node about four others that share its groups, at any size. The goal was a repair three times faster at 20 nodes than at 5.
The commit "Spread each node's file groups over all nodes of its site" shuffles the initial placement within its rack and host rules, and the next commit removes it.

`SERAFIN_TEST_TIMING=1 go test ./test/virtual -run TestRepairTimeByNodeCount -v` gives each node 48 MiB, caps its network at 80 Mbit/s in place of its disk, and kills one. Virtual seconds from `--replace-after` until nothing is under-replicated:

| Placement | 5 nodes | 20 nodes | Copying alone, calculated, at 5 and 20 |
| --- | --- | --- | --- |
| Ring | 4.2, 4.0, 4.0 | 2.7, 4.9, 4.1 | 1.3, 1.3 |
| Spread | 3.2, 3.2, 2.7 | 1.9, 1.8, 3.5 | 1.3, 0.3 |

The ring gains nothing from more nodes, as expected. Spreading gains 1.6 times in the median. Without the cap, five nodes take 0.3 s, so the rest is not a fixed cost of the moves.
A likely cause is that a target pulls four groups at a time from random sources and waits for the slowest, while a move's reports share the capped network; that was not isolated. A store this small cannot show the ratio of a real one.

The ring stays, for three reasons:

- The goal is missed with spreading too.
- Three lost disks of 40 share a group with a probability of about 10% instead of under 1% (calculated), and a node has 39 neighbors instead of 10. The effect on uploads was not measured.
- It changes only new sites. A rebuilt site would differ from its peer, and partners would no longer store the same files. Existing sites need a rebalancing rule that moves two thirds of their copies.

**Failed methods.** `serafin fault slow --bandwidth-mbit 16` on all nodes of a local cluster made heartbeats queue behind the repair, and nodes kept finding each other down.
In virtual time that cap took 60 s at five nodes, with many probes for slow nodes in the log. Repair has no pacer for the site's own network; it relies on the background budget.
