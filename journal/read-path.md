# The read path

The cache, the hedged reads and the shared bases are [removed](removed-features.md). The last commit with that code is 423ab7f.

## Problem

2,160 downloads/s of one document on 2 x 20 machines had a p99 of 126 to 309 ms, against 42 to 99 ms for 160 documents: three replicas sent all the bytes.
A download was copied three times outside TLS and allocated twice. It reserved memory only after its first chunk was read, so 6,000 took 6.7 GB, and 86 slow ones held a node's whole budget.

## Decisions

| Question | Choice | Rejected |
| --- | --- | --- |
| What confirms a cached file? | One replica reads its copy and checks the checksum, with no file bytes on the network | The index alone, or a confirmation that lasts a second. A file with no intact copy would be served by some nodes and not by others, and no download would start its repair |
| What enters the cache? | A chunk at its second request. Further requests wait for that transfer | Every download: `random` reads a file once, and would evict the popular ones |
| SHA-256 of a download | Kept for a miss, since it finds bytes that were wrong before they were checksummed. A hit needs none | |
| Copies | The pooled buffer of `pread` goes to TLS, and that of the reply to the client's socket. Only a derived file is joined | `sendfile`, which cannot check the bytes that it sends |
| Memory | 1 MiB before the read, then the real size. If 1 MiB does not fit, a lookup gives the size first. Read-ahead is optional, and limited per node | Large downloads in the class of large uploads: stalled ones made their tenant's 5 MB upload fail with 429 |
| Replica | This node, or the one with the fewest outstanding bytes. A read or lookup is hedged after three times the median, at least 5 ms, for 3% of them | |
| A record's files | One replica reads each. The lookup names the record's other files, so a replica does not ask for a base among them: one read of the base instead of up to four for four versions, and one round trip instead of two | Reusing a recent check of a small file. The active pack's modification time always changes, so nothing would reveal damage |

## Measurements

`scripts/measure-files`, 3 nodes per site on an idle 32-core VM, three alternating runs against commit 54ffcfc. Every node is a replica there, so these show the cache and the copies together, and no saved network bytes.

| | p99 ms before | After | Cores before | After |
| --- | --- | --- | --- | --- |
| 2,160 downloads/s of one document | 4.5, 4.5, 4.3 | 2.8, 2.9, 2.7 | 2.7, 2.8, 2.6 | 1.4, 1.4, 1.3 |
| Of 160 documents | 4.5, 4.1, 4.0 | 3.0, 3.0, 3.1 | 2.5, 2.5, 2.5 | 1.5, 1.4, 1.4 |
| Downloads in `random` at 600 actions/s | 8.4, 3.9, 3.8 | 3.3, 3.4, 3.6 | | |

Downloads of 2,000 different files rose from 2.9, 5.9 and 6.0 GB/s to 8.3, 7.8 and 7.4. The first run before was also the VM's first. The CPU per action of `random` did not change measurably.
Replica choice, hedging and the shared base were not measured alone.

With the heap limit of a 2 GiB machine, 6,000 clients requested 20 MiB files and read nothing (shared machine, one run). 199 were admitted and the rest got 429. The node peaked at 0.6 GB.
Meanwhile a 400 KB download took 6 ms for the same tenant and 4 ms for another, whose 20 MiB took 34 ms.

## The rules for reads in release 0.3

A rejection (404, 409, 422) is a read. After the request has arrived, a follower confirms the shard's leader. That answers from its own state, once the steps that it found are
final, if one of these holds:

- The envelope is terminal.
- The envelope is private, or homed here while S holds a grant.
- The id is unknown, its origin is S, and S's watermark is 0. Otherwise T may have [restored](../docs/recovery.md#merging) it, and only T's lease suffices.
- T has answered a probe that followed the request with a *lease*. T issues leases only while attached, and S uses one only if `closed` equals T's detach number.
  After a cold start S must also have mirrored T's log as it was at the first lease.
- S is the home, and T has confirmed since the request arrived that S lacks no `Takeover`. A forwarded request carries that confirmation, and T confirms its own leader before it answers.

Otherwise S forwards the request to the home. Concurrent reads share a probe, and a shard has at most four in flight.

A list, a feed page and the search for an unknown file begin with a *survey*: one call per node, which returns its leaders' answers and the Raft term of each of its replicas.
The caller accepts an answer if a majority of that leader's voters has its term, and calls the other shards one by one. For a list it also carries all probes to T in one message, and T surveys its nodes.

A *session read* needs only the follower's confirmation, if S has the requested version. It returns the longest final prefix that includes that version. A purge is final only at both sites,
so no session read follows it with a record.

The feed's cursor `now` needs T's lease or the declaration that T is destroyed, and waits until the steps that it skips are final.
Under a grant, a cursor passes a purge that T has not confirmed, records its position, and delivers it after the confirmation.
