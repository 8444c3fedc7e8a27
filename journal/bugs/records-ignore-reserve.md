# K36: the peer's steps and Raft traffic fill a disk until its node exits

**Found by** the runs in `real-machines.md` and `full-site.md`. X5 and W11 are the statements about it in the docs.

**How it showed.** A node with a smaller disk than the others exited with `no space left on device`.

**Cause.** Only files and the steps of a node's own clients respected the reserve.

**Fix.** The reserve has three levels (`pack.SpaceLevel`).

- Inside it, a node is degraded, so nodes with space lead its shards.
- Under half of it, a leader stores no step, express copy or seed page. The peer's records wait as at the gate.
- Under a quarter, a follower drops appends and snapshots. The site map is exempt.

**Tried first.** With the levels alone, a burst still took a disk of 600 MiB to zero bytes in one run of six. Memtables now shrink on a file system under 20 GiB, since one could exceed the reserve. The next series failed once in four runs, so each recent command now also counts as six times its size.

**Tests.** `TestStepsOfThePeerStopNoNodeOfAFullSite` and `TestOneFullNodeStopsNeitherItselfNorAShard` fail on 5921ca7, where a1 exits, and passed ten times each with the fix. They mount a tmpfs in a user namespace, and are skipped where that is not allowed. `TestFollowerStoresNothingWhileItRefusesAndThenCatchesUp` covers appends and snapshots. The pause of a seeding has no test. The six seeds with unexplained exits were not run again.

**Cost.** A full node fails `/readyz`. A shard with two replicas under a quarter of the reserve takes no write and cannot move until a disk is enlarged. Up to one `statfs` per millisecond, and a lock per command; not measured.

## Two full nodes stall writes at both sites

**How it showed.** Writes got 503 `timeout` for about 10 s, until the site fenced itself. With one full disk at the other site, or without the witness, they failed until there was space.

**Cause.** The fence monitor looked every 2 s and then waited 6 s. Any full disk of the peer forbade the fence, although the peer can write with one.

**Fix.** A node judges its site within 100 ms of becoming full. The fence has no delay if all of the site's nodes run and all but one of the peer's have twice their reserve free.
That margin also allows the fence with one full disk at the peer. The peer calls the witness first, since its heartbeats may not have noticed a failure yet.

**Not chosen.** No delay in any case. Sites with equal disks fill within seconds of each other, and a fence would then end the purges and cleanup that could free space.

**Tests.** `TestTwoFullNodesFailNoWriteAtTheOtherSite` (a create without retries, sent as the disks fill) and `TestFullSiteFencesItselfAlthoughThePeerHasOneFullNode` fail without the fix, and passed ten times each.
`TestFenceForSpaceIsImmediateOnlyIfNoDelayCouldAvoidIt` covers the rule.

**Cost.** Two disks that enter their reserves for only a moment, as in a compaction, can now cost about 10 s of `single_site`. One `statfs` per node every 100 ms.

**Left open then,** and since [replaced by a refusal of only the files](../full-site.md#a-full-site-that-cannot-fence-itself):

- Without the witness, writes fail until there is space or the witness returns. `TestTwoFullNodesStopNoCreateWithoutTheWitness` shows it. A build that fences without the witness was tried:
  3 of 3 creates succeeded in place of 0, but 0 of 4 reads of open envelopes in place of 4, because the peer gets no grant. That is worse, so it was dropped.
  A fix needs the full site to grant its homes to the peer itself, which changes the protocol and has not been modeled.
- The stall of about 10 s remains while a node of the full site is down or the peer is nearly full. If both sites fill, writes fail until there is space.
- A file that exceeds what two nodes have free outside their reserves gets 503 at the other site, and causes no fence. Other creates succeeded in that state (one run).
- The first write on each node, and one in every 30 s, still ends in 503 `timeout`. So do all of them if two nodes of the full site have space, but some file group lacks a quorum.

**The first quick refusal, now removed.** After a timeout, a node asks the other site for its summary. If fewer than two nodes there have space, it refuses files with `disk_full` and names them, and asks again every second.
A standing watch of the peer's disks was rejected: it would cost messages in an idle cluster, and would refuse writes that succeed beside a full site that is not yet seeded. So only a timeout starts a refusal, and each one expires.
`TestRefusalNamesTheFullNodesOfASiteThatCannotFenceItself` checks it.
