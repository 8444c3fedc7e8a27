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
