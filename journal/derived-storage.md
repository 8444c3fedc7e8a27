# Storing only the bytes that a signature appends

This feature is [removed](removed-features.md). The last commit with that code is 423ab7f.

## Problem

Each signed PDF begins with the previous version, and the release wrote every version six times. The packs held 6.0 times the bytes of the files as
clients see them. A *derived copy* holds only the appended bytes, but it makes one file depend on another, which is in another file group, may
belong to a purged envelope, and need not exist at the peer site. Every rule that said "this node has the file" had to be checked again.

## Decisions

**The holder asks for the base.** The first design returned the form with each lookup, and left the base to each caller: pins, record reads,
the gate, takeovers, the backlog, loss reports. One forgotten caller would give a wrong answer. Now the node with the derived copy repeats the lookup
for the base and answers size, absent or unknown, so neither the message nor any caller changed. The price is a second round trip inside the site.
It also makes a base that is itself derived safe, so "only whole copies count for a base" is no rule, and the sites may disagree about a base's form.
Reads are the exception: the reading node adds the base, because the holder would move those 400 KB twice.

**No stored epoch and no refused writes.** The plan was that a node stores the epoch which it has answered, and refuses a copy with an older pin,
atomically with indexing it. That needs a durable write per round and a retry path in each writer, and a slow upload would be refused in every round.
The site map is already on disk and has the epoch. So a node reports only once its map has the round's epoch, the sender pins the base during the write,
and a replica pins it again if its own epoch is later by the end. Either the report comes after the index entry, or the pin has the round's epoch.
A failed pin leaves a copy without a base, which counts as absent. Such copies cannot be avoided anyway: a node that was down during a delete brings them back.

**One node may be down.** "Every member answers, or no possible base is deleted" would keep every real document for as long as one of 40 nodes is down.
A durable mark on bases would narrow that, but adds a write to the first signature and must survive repair, moves and wiped disks. Instead, each file group may
lack one answer, as in a lookup, if its other members see that node as down, have lost no copy and have compared with each other since. Files under 16 KiB are never
bases and need no reports. Larger ones wait while two nodes of a group are down, or while one is down and another has restarted since.

**Two bases make a whole copy.** With that tolerance, a file whose two copies have different bases could lose one base in each of two rounds. Letting the newer base
replace the older is worse: the new base may be deleted before its second pin. So forms only rise, from absent to derived to whole, and the summaries inside a site carry a digest of the bases.
What remains needs mixed bases on an acknowledged write with no third copy, then each holder counted as down while it still takes writes, all before repair compares the group.

**At most 1 MiB is appended.** A derived copy is then one record, one message and one read. The largest signature that we saw added 257 KB. A file that appends
more crosses the link in derived form and is stored whole.

**A kept base stays in the cleanup queue,** and is examined once per grace period. That alone is correct, also when a dependent goes with a wiped disk or
a whole upload. Deletes also return their bases, only so that a purge frees the original in the same round and not a day later.

**Each site verifies the base.** The hash state is cached, so nothing else reads the base when a signature is stored. Without the check, an upload
was acknowledged as appended bytes on a base that had rotted. All verification, that of record reads included, was 3.9% of a node's CPU in a profile of `signed`, when each replica still did it.

## Mistakes found on the way

- A whole copy that replaces a derived one leaves a valid record that no delete names, and such a pack is compacted at once: 256 MiB for 60 KB. A tombstone in the same batch
  would delete the derived copy if a crash tore the whole one. The record of kind 8 has no effect until compaction has seen that the copy was replaced.
- Counting a base as *referenced* in the comparison of the sites put it on an owed list, although its dependent might only wait for cleanup. It is fetched, not owed.
- Copies without a base were listed for the peer site, which would have waited for them in vain and stayed `catching_up` for a grace period. The audit also reported them as lost.
- A bit flipped in the last record of the index's manifest passed for a torn write, so Pebble reused sequence numbers: old rows hid new ones, and its compaction panicked. A start now checks them and rebuilds.
- The checker found a file on a disk by its first and last bytes, which another version of the document also has. It now also requires the file's own record, and its base's.
- The first simulation only added derived files to the random events. In 30 seeds it missed the removal of three of ten rules. A task that purges a base at the critical
  moment finds all ten within 11 seeds of a quarter the length.
- The process test first slept 0.7 to 1.3 grace periods between base and dependent, and no base was ever collected in time. With 1 to 2, some are.

## Measurements

Bytes per envelope from `scripts/measure-bytes` at 80 actions/s for 10 s, one run each, on a shared machine. Sizes vary between runs, so each is a multiple of the bytes as clients see them.

| Workload | Packs, release | Packs, now | Share | Disk writes, release | Disk writes, now | Share |
| --- | --- | --- | --- | --- | --- | --- |
| `random` | 6.00 | 6.00 | 100% | 6.24 | 6.25 | 100% |
| `signed` | 6.00 | 2.52 | 42% | 6.27 | 2.85 | 45% |
| `bulk` | 6.02 | 1.03 | 17% | 6.27 | 1.47 | 23% |

The link carries 0.38 and 0.13 of the bytes, so chains of bases without joining would reach 2.3 and 0.8. We did not build that: every read would grow with the number of signatures.

The gain of storage alone: commit `3f59b13` against itself with `isStoredDerived` false, where each site rebuilds the whole file from the appended bytes.
`scripts/measure` at 600 actions/s for 8 s on 2 x 5 nodes, on one idle 32-core machine; three alternating runs, median and worst, in ms.

| Figure | `signed`, whole | `signed`, derived | `bulk`, whole | `bulk`, derived |
| --- | --- | --- | --- | --- |
| Create and sign, p50 | 48.5, 69.2 | 40.2, 41.1 | 42.0, 42.4 | 37.2, 39.2 |
| Create and sign, p99 | 145, 234 | 93, 97 | 55.3, 55.5 | 42.5, 45.5 |
| CPU per action | 15.3, 26.3 | 11.2, 11.8 | 10.0, 10.1 | 6.8, 8.4 |
| Download, p50 | 1.7, 1.7 | 1.5, 1.7 | 1.6, 1.6 | 1.4, 1.7 |
| Download, p99 | 10.3, 25.9 | 8.9, 11.2 | 4.1, 4.3 | 3.6, 4.4 |
| Record read, p50 | 2.5, 2.8 | 2.1, 2.2 | 2.9, 3.2 | 2.0, 2.8 |

Downloads and record reads show no cost here. Loopback hides their second round trip, which real machines will add to each download of a derived file.
`random` writes the same bytes as before. Its cost was not timed in isolation; in a profile on the shared machine, no sample of 489 fell in the index of dependents or the checks of bases.
