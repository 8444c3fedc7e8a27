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
