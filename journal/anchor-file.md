# The anchor file

## The problem

A site that is cut from its peer and the witness left the only evidence of its writes in its data directories. With those unmounted, wiped or
restored, it looked like a site that had been in sync or had lost power. It answered 404 for acknowledged envelopes, or sealed one twice.
[Disk counters](disk-counters.md) shows that no other machine can tell the difference. The node's own machine can.

## The design

Each process has a file `anchor` in its configuration directory, made of 32-byte slots with their own checksums.

| Slot | Written | Used for |
| --- | --- | --- |
| Store id, run, counter | After each durable Raft commit, before its acknowledgement | The same comparison as an observer's answer, so the verdict is `behind`. |
| Per shard: a detach number, and a lost one | Before the first entry of a detachment is acknowledged | A start on a disk that lacks the first slot's write makes the number *lost*. A lost number above the peer's `closed` forbids unaided seeding, retiring and confirmation by the peer. |
| The witness's counter | After each save, before its replies | An older ledger cannot be confirmed. |

| Option | Result |
| --- | --- |
| Only the counter | A site whose disks are all `behind` is rebuilt from the peer, which is right only if it accepted nothing alone. |
| One flag, "ran unobserved" | Blocks a site that was cut but idle, and needs a rule for clearing it. A detach number becomes obsolete by itself, because `Resync` and re-seeding raise `closed`. |
| Write the counter every 100 ms, and at once while unobserved | A node learns of a cut only after 0.6 s, and makes `two_site` steps meanwhile. |
| Write at each start | A start on an unmounted directory would erase the evidence, and convict the real disk. A node that is not admitted commits nothing. |
| A memory-mapped file | Saves the system call, but a truncated file or a full disk raises SIGBUS. |
| Sync before each acknowledgement | Puts a second device on the request path, for the case of a power loss within 1 s *and* a restore. The file is synced in the background. |

The first draft guarded only the decision on trust. But a copy of which the peer knows a later entry retires before that decision, and was seeded
without its private envelopes. Retiring now waits too.

## Operators' commands

`declare-destroyed` is refused if all connected replicas of some shard are `behind`. One replica that is not suffices, since two restored disks beside an intact one
are an ordinary recovery, and `site recover` must still follow. `site recover` ignored a forgotten grant if the counters agreed, and
trusted a declaration stored in an old copy, which may predate the peer's rebuild. Both now need the peer or a new declaration.

## Cost

One unsynced `pwrite` (1.2, 1.3 and 1.5 µs in `BenchmarkWriteRecord`) per group commit, not per request, and at most one fsync per second.
