# Damaged and missing files of a node

## Problem

A node read a damaged file as a shorter one, and then voted without entries that it had acknowledged. One flipped bit in the salt of
`commit.log` hid all its records, with no error logged. Deleting `*.log` under running nodes lost `two_site` envelopes, because writes and
syncs to an unlinked file succeed.

Pebble 2.1.7 has the same weakness. By its source:

| Damage | What `pebble.Open` does |
| --- | --- |
| The newest log is truncated, or damaged in its last written block | Takes it for a torn tail |
| A log is missing | Replays the others |
| The manifest is damaged anywhere | Stops reading there. If the tables named so far exist, it deletes the newer ones as obsolete |
| The manifest's marker is missing | Creates a new DB in the directory |
| A table is missing or has another length | Fails |

So the check must come before Pebble opens the directory.

## Where the evidence comes from

A file whose last records were zeroed equals one whose last write never arrived. Only another place can tell them apart.

| Option | Why not |
| --- | --- |
| A checksum in the header, and a rule for gaps | Misses the tail, which holds what the third replica lacks. Both were added anyway. |
| A synced commit record, or a second log | Doubles the syncs of a commit. |
| The other nodes' counters | Those that know may be down, which is the case that loses data. They remain the defence against a whole old disk. |
| Comparing Pebble's sequence number after the open | Misses a lost log or manifest record in the middle, and comes after the deletions. |
| **An unsynced write to another file, after the sync and before the acknowledgement** | Chosen. |

The page cache outlives a killed process, so the `inventory` is then exact. After a power loss it is at most one checkpoint old, and still a lower
bound, so a power loss never looks like damage. A wrapper of Pebble's file system gives each of its files a slot with the synced length and a hash.
A removal syncs the inventory first.

A group commit gains one `pwrite` of 128 bytes: 1.4 µs (`BenchmarkSetProgress`, on a busy host), against 400 µs for its sync. A checkpoint,
a deleted table and a new Pebble log gain one to three `fdatasync` calls in the background. A mapped page would save the system call, but turns a truncated
inventory into SIGBUS. A start reads the live logs, the manifest and the newest 64 MiB of tables.

One case stays undecidable: a power loss, and then the destruction of the very last records, written since the last checkpoint. That disk looks up to a
second old, and the verification of restarted replicas treats it like any old disk.

`commit.log` keeps format version 1, because the owner and the checksum fit where `05315de` has zeros. With version 2, a downgrade would have
failed only after Pebble had changed `records/`, and the next upgrade would have found damage.

## Harmless or damaged

Quarantine costs a node its vote, and the same fault may hit all nodes. So what provably loses nothing is harmless: a flipped header bit, since the
inventory has the salt; a flipped bit in the inventory; `OPTIONS`, which each start deletes; and the loss of any log after a graceful stop, which flushes.

## Salvage

Pebble cannot read past a damaged block or without a manifest, so package `salvage` merges the tables and logs itself. It also reads intact
quarantined replicas, so that there is one path, and a test compares it with Pebble over random writes, compactions and ingestions.

In the sweep, with 60 commands of up to 4 KB:

| Damage | Commands missing from the quarantine |
| --- | --- |
| Anything in the manifest, a marker or the inventory | 0 |
| A bit in a table's data block | 1 to 3 |
| A bit in a table's footer | That table's |
| A bit in a record of `commit.log` | That one, and the later ones of its group |

On processes, with the only copy of 340 envelopes on the damaged disk, one bit cost 0 to 7 envelopes in a table's data block, the last step of 6 in a Pebble log,
and all 340 in the table's last 500 bytes, which hold its metadata. Pebble's checksums are CRC-32C, which locates a single bit, so `salvage` now corrects one per block,
footer and chunk of up to 64 KiB. A test flips every bit of a small table and log, and loses no row. Wider damage costs as much as before. `commit.log` uses XXH3,
where only a quadratic search would find the bit, and it is the sole copy of a record for at most a second, so it has no correction.

The rows of an ingested snapshot have their sequence number only in the manifest, and an older range deletion hid them without it. The inventory now
keeps that number. Keys that the snapshot had removed may still reappear.

## A running node

The node polls its mutable files four times a second, and 16 tables each time. It keeps a descriptor of each, so at its stop it can copy back
even a deleted directory. `inotify` would notice sooner, but it has a limit per user, and reports truncation only together with every write. The node stops
instead of going on, because Pebble cannot be told to reopen its log.

## Wrong guesses, found by the tests

- **Pebble orders its marker after its manifest.** It syncs the directory only after creating both. A simulated power loss kept the marker alone, in
  3 of 4 runs, and the intact disk was quarantined. The wrapper now syncs in between.
- **64 bytes identify a log.** Logs of two clusters began alike, and the salvage returned the other cluster's commands. The head is now 1 KiB.
- **A description that was written can be read.** A replica whose identity was destroyed had node 0, which has no name. The description counted as
  damaged, and with it went the list of foreign files.
- **A matching prefix identifies a file.** A log that had synced nothing matched any file. The random-fault runs put another node's log there, and the
  node replayed it. A start now drops such a log, and the first sync of each log also syncs the inventory.
- **Pebble returns damage as an error.** The fuzzer found a footer on which it panics.
- **All logs have one chunk format.** The first log of a DB is created before its format version is raised.

## A damaged voter and the confirmation of its shard

With one voter damaged, a shard at first needed `current` counters from the other two. In the test with site b and one node down they were only
`compared`, so the shard answered 503 until the test ended after two minutes, although every disk had answered and the intact one led. A damaged
disk now counts like one that is behind: what it has is merged, and waiting brings no other. The model was not extended with this case.

## Inconsistent rows with valid checksums

A row that did not decode, or a history with a missing step, caused a panic at every start. The group now records the reason under its Raft keys
and ends the process. After the next start that replica does not run, and is quarantined and replaced like a diverged one.

| Option | Why not |
| --- | --- |
| Quarantine after any panic | A command that panics does so on every replica and replacement. A crash leaves the group whole for a fixed program. |
| Continue without a restart | The command's batch and the leader's memory are half updated. |
| Quarantine the whole disk | A bug that writes one bad row would empty all three nodes. |

If all three replicas have the bad row, all go to quarantine, which deletes nothing. With an undecodable header on all three and the peer site
up, the test recovers unaided. A bug that writes the same bad row at both sites was not tested.
