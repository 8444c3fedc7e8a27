# An independent check of the file path

Derived files, the download cache and hedged reads are [removed](removed-features.md). The last commit with that code is 423ab7f.

The streaming writes, derived files, download cache and hedged reads were checked by someone who wrote none of them.

## Promises

| Promise | Check | Result |
| --- | --- | --- |
| Wrong bytes are never sent, and a wrong hash is refused | Each download, range and interrupted download compared with the upload | Held |
| A listed file is served or answers 503; 404 and 422 are certain | Downloads and derived uploads at both sites after each step | Held |
| `two_site` survives the loss of a site | Site a killed under load, then a sample of such files read at b | Held, except in finding 1 |
| An unknown base is 422 | Uploads on purged and on lost bases | Finding 2 |
| Cleanup keeps a base with a dependent | Creates on a base 0 to 3 s after its purge; the simulation | Held |
| Files belong to one tenant | The other tenant downloads each third file, and names its base | Always 404, 422 or 503 |
| Caches, hash states and prefix probes are per tenant | Reading only | All keys contain the tenant. `Server-Timing` has durations and node names |

## What was tried

A throwaway client with 24 senders extended files of 100 bytes to 2 MiB by 0 bytes to 1 MiB, with sizes on both sides of the segment and chunk
limits. It used whole parts, appended parts and `PUT ?base=`, with aborted, wrong and concurrent uploads of the same file. The grace period was 2 s. Nodes were killed,
wiped, paused, slowed and cut off, one fault at a time; sites were killed, and the link or its files stalled. For these runs `iobuffer.Free` overwrote
each buffer with a pattern, and the disks were searched for it afterwards.

Five runs of 40 to 150 s on 3, 4 and 6 nodes per site, two with the race detector and two after the fixes, compared 74,000 downloads. Of the creates on a purged base,
2,733 succeeded and 403 got 422. There was no wrong answer, data race, panic or pattern on a disk. These runs did not damage packs, and found neither bug below.

## The base's pin at the writer

Commit `f1cc462` is safe for cleanup. Take a write with epoch `e` and a round with epoch `r`. If `r <= e`, the writer's pin either blocks the delete or finds
the base gone. If `r > e`, one of the two acknowledging replicas reports in that round. It does so after indexing the copy, or else it has `r` by then and pins the base itself.

The simulation always made the writer's pin first, and removed it only together with the replica's. The pin may now also follow the writes, and each is removed alone.
60 seeds pass, and each removed rule fails within 17. No test of derived files in package `blob` failed without the replica's pin in `putForm`; one does now.

## Findings

1. **A false `two_site`.** Replicas index a derived copy while the writer still verifies its base, and the gate only pinned that base. With a 60 MiB base damaged on all
   copies at b, a create got `two_site` in 42 ms. Site a was then killed, and b answered 503 for the file. Now a pin of a copy under a minute old also verifies the base, concurrently.
   The same case waits for the fetch, and b serves the file. That adds no round trip, but up to three verifications per signature at the peer site, which were not timed.
   Verifying at every pin would also make handoffs and later references read old bases.
2. **503 without end for an unknown base.** A derived copy whose own base is gone answers 404, but was accepted as a base, and the write then failed on each attempt.
   The node now resolves the base after such a failure, and answers 422 or accepts a repeat. It hashes the appended bytes once more for that, since they are consumed by then.
3. **An owed large base crosses the link slowly. Not fixed.** 20 KiB on an owed base of 60 MiB took 14 and 20 s at 100 Mbit/s, with four and five 503s, where one transfer takes 5 s.
   The answers were right, and other envelopes waited at most 361 ms. By the code, the leader pushes the base while the peer's node fetches it, and each retry at
   another node starts another fetch, because transfers merge only within a node. On a 40 MiB base that the peer had, such a step took up to 0.4 s and delayed others by up to 137 ms.
