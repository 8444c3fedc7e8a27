# Fewer machines for each file

## Problem

In a large site, the servers sent an upload seven times and a download twice: 80 MB/s per node of about 150. Bursts then queue at a node's interface, and that sets the tail.

| Sends per file | Receiving node | Its site | Other site | Upload | Download |
| --- | --- | --- | --- | --- | --- |
| Any node, before | 4 | 0 | 3 | 7 | 2 |
| Any node, and a replica forwards | 3 | 1 | 2 | 6 | 2 |
| The client selects a replica (the roofline) | 3 | 0 | 2 | 5 | 1 |

## Design

- Placement depends only on node numbers and failure domains, so equal sites were already mirrored. Partners were paired by list index, which one removal
  shifted for all later nodes. They are now paired by number. Nothing depends on a node having few neighbors.
- `GET /v1/file-placement` has names and no addresses. A client learns which of its own URLs has which name from `Serafin-Node`, so no table can send its token elsewhere.
- The Go client takes the replica at which it has the fewest transfers. Retries, a failed replica's share and a file's ninth use go to any node.
- Any other node flags its write to one replica, which gives each segment to its own partner too. After that replica's reply, the node asks it for the other site's confirmation.
  The replica repeats nothing: the uploading node keeps its resender and its hedge, and [remains the third holder](third-holder.md).
- Forwarding needs cluster version 5, a request of 256 KiB to 1 MiB, a link without a long queue, and no search for [appended bytes](appended-bytes.md). It also needs
  the other site's placement to show that it saves a copy. A node reads that every 20 s while it has such uploads.

**Safety.** Both tables only select routes. A forwarded file counts as crossed only with the other site's reply for that key, or with a record of one that is under a second old, as for a push.
That site checks the hash and applies its own placement. The uploading node commits no copy before the hash has matched, and an abort reaches the forwarded stream too.

## Virtual time

`TestMeasureFileRoutes` of commit 823b1248: 2 x 10 nodes at 1,100 Mbit/s each, 3 ms inside a site, 750 actions/s of `random` for 1.5 s. It has no TCP and no CPU time.
Cells are the range over runs and sites, for creates and signatures, in ms. A p99 rests on three requests.

| Client | Route | Runs | p50 | p99 |
| --- | --- | --- | --- | --- |
| Random nodes | Own partner, as before | 10 | 74 to 103, mean 84 | 138 to 271, mean 189 |
| | Straight to a replica of the other site | 2 | 77 to 85 | 136 to 191 |
| | **A replica forwards (chosen)** | 9 | 71 to 82, mean 76 | 133 to 199, mean 156 |
| Random nodes, sites not mirrored | Own partner | 3 | 78 to 83 | 136 to 287 |
| | A replica forwards anyway | 3 | 84 to 94 | 187 to 224 |
| A random replica | | 5 | 63 to 70 | 107 to 149 |
| | Without the third holder (unsafe) | 3 | 62 to 65 | 114 to 167 |
| **The least busy replica (chosen)** | One generator | 3 | 60 to 62 | 80 to 104 |
| | Four generators | 3 | 61 to 64 | 89 to 124 |

A download's p50 is 18 to 31 ms at random nodes, and 4 to 5 at the least busy replica.

## Real machines

2 x 10 machines, 750 actions/s of `random`, on 69a5631c. There is one run of each, so differences under 20 ms mean little. Forwarding was a prototype without hedges.

| | p50 / p99 | Local copies, mean | Download, p50 / p99 | MB/s per node |
| --- | --- | --- | --- | --- |
| `04f48ff` | 93 / 230 | | 24 / 86 | 75 |
| Random nodes | 86 / 217 | 20 | 14 / 48 | 85 |
| Random nodes, a replica forwards | 84 / 201 | 19 | 14 / 49 | 75 |
| Least busy replica, while profiled | 105 / 198 | 33 | 9 / 46 | 65 |
| The same with [restarts of BBR](bbr-restart.md), not profiled | 82 / 163 | 23 | 8 / 33 | 59 |
| The relay | 81 / 113 | | | 66 |

On one machine with 2 x 10 nodes, the servers sent 2,080 KB of files per action before, 2,020 with forwarding and 1,590 with a routing client. Each run had 1,000 actions
and includes its set-up. A node searches a tenant's first 16 signatures for appended bytes, so such a short run forwards few of them. The prototype, which forwarded all, sent 1,900.

## Costs and wrong guesses

- **Routing alone raised the p50 on real machines.** A replica that receives an upload waits for both other replicas, where another node waits for two of three. Virtual time put that at 2 to 3 ms,
  because its connections are equally fast. With slowly paced ones it was 6 to 14 ms, and with the restarts 3.
- I expected the saved bytes to cut the tail most. The choice among three replicas did as much. That gain shrinks with the number of independent clients.
- Equal node counts were my first test for mirrored sites. With other racks, the added hop then cost 9 ms at p50.
- A forwarded crossing depends on three nodes instead of two, costs one more call, and cannot be canceled once committed. If the replica or its partner falls silent, the upload takes 190 to 360 ms.
- On a link of 60 Mbit/s at 45 actions/s, forwarding gave 251 / 1,150 ms against 219 / 1,202. At 100 actions/s, 534 requests failed against 575. These are single runs on a busy machine.
- Nothing restores the mirror after the sites have rebalanced differently. Such a group costs one more send.
- A process that moves fewer than four files, like most commands, never reads the table: that would take longer than it saves.

Not built: acknowledging a third copy before its sync, which saves under 1 ms there, and sending the local copies before the crossing, which moves their wait to the gate.

## Transfers in release 0.3

### The seam between records and files

| Rule | Enforced in |
| --- | --- |
| A home appends a step only when its site holds and has pinned the step's files. | `coordinator.pinFiles`, `shard.appendRequest` |
| In a site of seven or more nodes, a new file must first be on two nodes besides the one that received it, or at the other site. So two dead nodes cannot block the gate. | `blob.Upload.commitToThreeHolders` |
| A site commits a live entry of the peer only when it holds the files. There is no timeout. A file that neither site has is passed, and no receipt covers it. | `shard.checkGate`, `shard.fileChecks` |
| A pin counts only copies whose bytes were written or checked within the last second. Others are replaced first. | `blob.LocalReplica.pinLocal` |
| For a `sign`, `approve` or `seal` step, both sites read the bytes of all the envelope's files. Other steps read those that may be lost. | `shard.fileChecks`, `blob.SuspectFiles` |
| A file over 1 MiB crosses before its step is appended, so it does not block a shard's log. The step of a smaller file, or of up to 4 MiB on a route that was just measured as fast, waits until the file is nearly across. | `coordinator.StageFile`, `shard.transferFilesBeforeAppend` |
| While the peer owes files in a shard, a step first waits until the peer holds the files that its request names and those of its envelope's earlier steps. The peer's confirmation of an upload counts for at least 5 s (`shardhost.UploadRegistry`). An `expire` step has no receipt, so neither it nor its gate waits for owed files. | `shard.transferFilesBeforeAppend`, `shard.appendEntryFiles` |
| Backlog entries and snapshots commit at once, and their files go on a durable owed list. | `shard.ingestEntry`, `shard.drainOwedFiles` |
| A record is returned only after a live replica has checked each of its files. A missing file is fetched, or the answer is 503. | `blob.Resolver.Check` |
| "No such file" needs a negative answer from both sites, and no reference in any shard. | `blob.Downloader.FindUnprovenFiles`, `coordinator.checkAbsentFile` |
| `in_sync` needs a [comparison](../docs/files.md#comparison-between-the-sites) of each file group since two of its nodes last restarted or lost copies. | `blob.Coverage` |
| An [audit](../docs/files.md#audit-of-references) checks all references against the live copies, also before a node that is down is removed. | `audit.Service` |

A node's *partner* is the node with its number at the other site. In sites with the same layout it stores the same files, so an upload
that [arrives at a replica](../docs/api.md#file-placement) is sent five times. Any other node lets a replica forward a request's files of 256 KiB to 1 MiB to that replica's partner, which makes six instead of seven.

A read goes to the replica with the fewest outstanding bytes. From the 16th download of a file without a pause of a second, a node
[caches](popular-files.md) its chunks for one second each, up to 32 MiB in all. Every download still checks that the file exists.

### Transfers between the sites

If the kernel uses BBR, a node restarts it before it sends a file on any idle connection, at most once a second. BBR would otherwise pace single files slowly.

A call that carries file chunks, a page of a snapshot or a large express copy times out only if its connection receives nothing, or if later
calls have overtaken it. Fetches, pushes and express copies outlive their request, and all requests on a node share them.

| Transfer | In flight per node | After an interruption |
| --- | --- | --- |
| Seeding, and express copies over 16 KiB | 16 calls, each of 256 KiB plus at most one step. One call per shard, and per envelope as many as reach 16 KiB. | It continues after the last confirmed call. A seeding also does after a restart of the receiving group or a change of the sending leader. It starts over if that leader has restarted or joined since it began, or after 10 min without contact. |
| Fetch for a request | 24 MiB of first chunks, and 24 further chunks per partner. The files over 1 MiB that records list go four at a time. | Complete files are kept. |
| Upload over 1 MiB | Its first MiB, and 4 MiB more per partner | Once the body is stored, the transfer continues. A repeat asks every second whether the file has arrived, and then stops sending. |
| Push for a step | What the link delivers in 250 ms, at least one chunk, shared fairly between tenants. At most 16 MiB of small files, and four files over 1 MiB. | The sender asks first, except for 256 KiB at a time. |
| Step with over 8 KiB of JSON | What the link delivers in 250 ms, at least 1 MiB, shared fairly between tenants | It stays in the log, and counts as in flight for up to 10 s while the link is saturated. |
| Forwarded read | One call per page of a record, for all readers at the site | The read starts again. |

### Appended bytes

From cluster version 5, a file that starts with an earlier file of its envelope, its *base*, crosses without that prefix. The receiving site
reads the base from its own replicas, verifies the SHA-256 of the joined bytes, and stores the whole file. If the base is missing or
damaged, or the hash is wrong, the whole file crosses. A base has at least 16 KiB and belongs to the same tenant.

| | Candidates | Test | Crosses whole |
| --- | --- | --- | --- |
| Upload | The envelope's newest 16 files of up to 32 MiB. The crossing waits up to 50 ms for the local leader's list; the local copies do not. | The running SHA-256 at each candidate's size | An upload that [names no envelope](../docs/api.md#signed-documents); a file whose base the other site may be owed; a hedge, push or fetch |
| Catch-up and rebuild | Among the 16 preceding files in the first 128 steps, the longest shorter one, with the same name if possible. A missing base is pulled first. | The CRC-32C of each chunk of the base | A file that only a comparison or a listing of files finds |

After 16 consecutive files of a tenant without a base, a node tests only one in 64 until the next match. The [journal](appended-bytes.md) has the measurements.
