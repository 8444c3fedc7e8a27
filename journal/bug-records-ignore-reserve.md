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

**Still open.** Two full nodes stall writes at both sites until their site has fenced itself, about 10 s. Without the witness, or with a full disk at the other site, that lasts until there is space. The answer is 503 `timeout`, not a quick refusal. `TestTwoFullNodesFailNoWriteAtTheOtherSite` shows it. No fix was tried. The docs said that it takes all or most disks, and now say two.
