# A site whose disks are full

## The problem

A full site answers heartbeats, so its peer never detached, and the peer's entries waited at the gate for files that could not be stored. On separate
machines writes stopped at both sites for as long as the disks were full (`real-machines.md`).

## Options

- **Fail the heartbeats of full nodes.** Needs no agreement, but when both sites fill, which equal disks do, each would find the other gone.
- **Let the gate pass without the file.** Breaks the meaning of `two_site`.
- **Fence the site**, as for lost quorums. Chosen. Only this one was built.

## Rules

- A site is out of space when any file group lacks two live nodes with space. A share of the nodes would be the wrong measure: one such group blocks every
  shard that ships a file to it.
- It fences itself only if the peer has no full disk, has all its shards, reaches the witness, and holds all records and files. A fence stops reads at that
  site, and purges and cleanup at both, so with a peer that is about to fill it would take away the only means to free space.
- Two checks of each other's state cannot exclude that both sites fence themselves, because a commit can be late. So the peer commits a consent that cancels its
  own attempt; `sitemap/fence.go` has the argument. The fence for lost quorums had the same race, and now takes the same path.
- Only full nodes query their site, so a healthy cluster sends nothing.
- The site resumes by itself in its previous mode, unless an operator has set a mode meanwhile.

[K36](bugs/records-ignore-reserve.md) and [RB2](bugs/full-and-dead-node.md) have since changed the conditions and the delay.

## Measurement

Two runs on a shared machine at 100 actions/s with retries. Site a's data directories were on a tmpfs, which `fallocate` filled into the reserve for 19 and 18 s.
The site fenced itself after 10 and 8 s, and resumed 9 s after the space was freed. The longest waits were 9.0 and 8.0 s, no action failed, and the audits found every record and
file. The resume cost 2.6 s in the first run, and 0.53 s after the fixes in `failover-time.md`. The committed tests cover the rules and the consent, but fill no disk.

A site that gets less space than its backlog needs will fill and fence itself again, at the cost of another stall.

## A full site that cannot fence itself

Without the witness, or beside a site that is filling too, there is no fence. The first refusal of files began only after a write had timed out. By then that
write's step was in its shard's log, and blocked it at the gate for as long as the disks were full. Views, purges and reads of open envelopes waited behind it.
One such step got in per node every 30 s, so all shards stopped in turn.

| Option | Result |
| --- | --- |
| Fence without the witness | Built earlier and dropped: open envelopes become unreadable. |
| Remove the blocked step | Rejected on paper. Only a `Takeover` voids a tentative step, so it would change the protocol. |
| Let the gate's fetches write into the reserve | Rejected on paper. It needs a new flag in every layer from the gate to the pack, and takes the space that compaction needs. |
| **Report before refusing, and then send each file before its step (chosen)** | No new message. It deletes the timeout's guard and its polling of the peer. |

- A node counts as full at nine eighths of its reserve, and stores files down to the reserve. The difference, 128 MiB, holds the files that are in flight for the up to 250 ms until its report.
- The report is its health ballot, which both sites already received. The degraded nodes would not do, because at most half of a site is degraded.
- While one node of the peer is full and a second is full or down, a step waits until the peer holds its files. That includes files named by hash, since a refused upload stays at its own site.
  The peer's answer decides, so a file whose group has space succeeds.
- A refusal is final 3 s after the last node has filled. An immediate one would fail the requests that today outlast a fence.
- A full node now accepts its clients' steps down to three quarters of its reserve. With equal disks all nodes are full at once, and none accepted a view.

Wrong guess: that a push of a file which the peer holds would succeed. A small push sends without asking, and a full node refuses before it looks the file up. It now asks first while the peer has a full node.

In virtual time, with two of three nodes full, each refusal and each of 144 other requests took under 500 ms, all `two_site`. With two of five full, 60 of 60 creates succeeded.

**Cost.** One more round trip for steps with files in that state, also in a large site whose groups all have space, because a site does not know its peer's placement.

**Left** was [K36b](bugs/step-in-flight-blocks-full-site.md): another program takes two disks from over nine eighths to under the whole reserve within 250 ms.

## A test that raced the fence

`TestFullSiteThatCannotFenceItselfRefusesOnlyNewFiles` filled both sites, freed space at site a, and expected a `two_site` create at site b. But b was still full, and a full site whose peer has
space fences itself at its next check, as designed. The test passed only while its create ended before that check. Aligning the nodes' polls to shared ticks (`f8719e38`) moved the check, and the test failed
in 16 of 28 runs, against 0 of 28 before. That change had no measured gain, and was reverted. The first guess, a wrong fence, was false.

The test now requires the fence, then frees space at b, and requires the same `two_site` create.

## Thresholds in release 0.3

A node keeps a reserve of 1 GiB, or 5% of a file system under 20 GiB. It also keeps 256 inodes: with fewer than 512 free ones, it reports
only the matching share of that reserve as free space, so check `df -i` too.

| Free space is under | Effect |
| --- | --- |
| Nine eighths of the reserve | The node counts as *full*, and is [degraded](../docs/runbook.md#degraded-node). |
| The reserve | The node stores no file. The other replicas store new files. |
| Three quarters of it | The node refuses the steps that clients send to it. Reads and purges continue. |
| Half of it | The compaction of files waits. The shards that the node still leads take no new step from either site. |
| A quarter of it | The node's shard replicas fall behind, and catch up when there is space. A shard with two such replicas takes no write and cannot move. |
| An eighth of it | A compaction of the records fails, logs an error, and is repeated after 10 s. |

Cleanup deletes unreferenced files, but only while the sites are in sync.

Once full disks leave any file group without two writable nodes, or any shard without two such replicas, the full site
fences itself, the other site takes over, and answers are `single_site`. One full node suffices, together with a dead node or a replaced disk. About 10 s after it has space again, or the dead node
has returned, the site resumes by itself.

| Condition | New files that the full site cannot store |
| --- | --- |
| All nodes of the full site run, and all but one at the other site have twice their reserve free | Wait as in a failover |
| A node of the full site is down, or the other site has less space but no full disk | Are refused for about 10 s |
| The other site has less space and a full disk, lacks any of its records or files, or cannot reach the witness | Are refused until that changes or there is space. The site does not fence itself. |

The refusal is 503 `disk_full`, and at the other site it names the full nodes. Only in the first 3 s after a node has filled does a request wait for the fence instead.
Reads, purges, steps without new files, and files whose group has two nodes with space continue at both sites, as `two_site`. While one node of a site is full and
a second is full or down, each step with files takes one more round trip at the other site.

If another program fills two disks at once, a step that is in flight can lack the space for its file. Its shard then confirms no step of the other site until the fence, or until there is space.
