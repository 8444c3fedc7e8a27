# The CPU that a file costs

**Problem.** An action of `random` took 10.2 ms of CPU at 600 actions/s on one machine. The roofline is 2.6 ms, and the target was 5.1.
Per 400 KiB, SHA-256 costs 256 µs, TLS at both ends 357, and a buffered write with its sync 640.

**The target is missed.** The changes below save about 4% on one machine. [Page recycling](page-recycling.md) aims at a further 20% on new VMs, but that gain is not shown.

## Where it goes

Shares of all six nodes' CPU from `perf record -g`, with the kernel, on a busy shared machine: one profile before, at 200 actions/s, and one after, at 250.

| Part | Before | After | Largest items after |
| --- | --- | --- | --- |
| The pack writer | 13.7% | 12.7% | `fdatasync` 4.9, `pwrite` 3.9, the staging copy 1.1 |
| Receiving files | 10.7% | 10.1% | AES 1.8, copies 1.6, SHA-256 0.9 |
| Sending files | 10.2% | 9.8% | AES 1.8, waking the receiver 1.6, copies 1.5 |
| The HTTP server with all handlers | 9.4% | 10.1% | SHA-256 1.7, copies 1.2; the server itself 1.1 |
| Reads from packs, partly in the row above | 3.2% | 3.8% | The kernel's copy |
| Index lookups in Pebble, likewise | 1.9% | 1.1% | |

So files are under half of the CPU, and no single item of theirs exceeds 5%. The rest is small messages, Raft and the scheduler.

## Changes

| Change | Effect alone | Cost |
| --- | --- | --- |
| Point lookups reuse up to four Pebble iterators. Every checkpoint invalidates them, and so does a timer of 1 s. | 1.9% to 1.1% of the profile | Compacted tables stay on disk a second longer. |
| File lookups reuse goroutines. | With the iterators, stack growth fell from 3.5% to 1.9% on the VMs. It did not fall on one machine. | 16 idle goroutines |
| A replica passes a file's segments to the pack writer without joining them. | One copy less: 0.7% on one machine, 1.2% on the VMs | |
| If a body's first 128 KiB arrive within 250 µs, the first segment takes what arrives in the next 1 ms, up to 512 KiB. | A 400 KB file is one message per local replica instead of six. The CPU gain is under 1%. | Up to 1 ms before the first bytes leave, one copy of 128 KiB, and a buffer of up to four times the file's size |

Across the link, such a file is still a stream of one segment, because a queued call cannot be discarded when its upload is abandoned.

## Measurements

Commit 85de037 has the variants and `scripts/measure-variants`, and 57f1fd3 removes them. The runs used the same switches on 821ae38: an idle 32-core VM, three nodes
per site, `random` at 400 actions/s for 4 s, three alternating runs. The first run of the first row was the first on a new VM.

| Variant | CPU ms per action | p50 of actions with a file | p99 |
| --- | --- | --- | --- |
| Before | 18.4, 11.8, 13.1 | 48.9, 39.7, 41.0 | 69, 104, 54 |
| All changes | 12.4, 11.3, 12.4 | 40.6, 39.9, 40.9 | 144, 80, 50 |
| Without the longer first segment | 12.6, 11.4, 12.4 | 40.4, 39.7, 40.2 | 48, 49, 50 |
| Without the reuse of iterators and goroutines | 12.6, 11.3, 12.6 | 40.0, 39.4, 40.7 | 49, 52, 90 |
| All changes, and direct writes | 15.5, 12.6, 12.3 | 47.9, 40.4, 40.2 | 69, 109, 60 |

Each change alone is within the noise, and a p99 over 4 s is about ten actions.

Other sizes had one run each on a busy machine, with files of 4 KiB, 400 KiB, 25 MiB and 256 MiB: no error, and a node's peak memory was 138 MB against 152 before.
Their speed was not measured on an idle machine.

## What lost, and wrong guesses

- **Direct writes, a third time.** The prototype encodes each batch into an aligned ring buffer, writes it with `O_DIRECT`, and serves checks and downloads from the
  ring without a copy. That removes the disk reads that sank [the earlier attempts](pack-direct-writes.md). It is an upper bound, since its checks miss damage to the pack.
  It saved nothing: see above, and 0.92 against 0.90 cores on the VMs. The runs on one machine were too short to fill its 1.5 GiB, so they include the ring's page faults.
- A safe version would have to notice every foreign write to a pack. The modification time cannot: the store's own next append hides it.
- I expected 7% from the longer segment, as [1 MiB segments](streaming-writes.md) had once gained. I did not count how many bodies arrive fast enough.
- Its first version had no timer. A client that paused after a burst then held its bytes back, which `TestBytesReachAllReplicasBeforeTheBodyEnds` caught.

## Not built

| Idea | Bound | Reason |
| --- | --- | --- |
| `mmap` or small buffers for checks | About 1.5% | The bytes must still come from memory, and a page fault on a slow disk would block a scheduler thread. |
| No SHA-256 on a download of bytes that this process has hashed | Under 1% | Two of three replicas never hashed the file, and the hash also finds errors of the copies in between. |
| `SO_RCVLOWAT` while a frame is incomplete | About 3% | The detection of silent connections depends on each read. It may pay at an MTU of 1,500. |
| Fewer copies around TLS | 2% | `crypto/tls` makes them. Its records already share system calls of 128 and 256 KiB. |
| Another multipart parser; one write for a download's header and body | Under 1% each | |
