# Five replicas in a large site

## Problem

A shard without a majority at one site stops at both, because its peer group waits for confirmations and the site as a whole is not gone. With
three replicas, two dead machines were enough (Z8). Among 40 machines they stop too few shards for the site to fence itself, so the outage lasted until an
operator acted.

## Options

| Option | Result |
| --- | --- |
| Let one shard detach by itself | Rejected on paper. It answers `single_site` while both sites run. |
| Seed the shard from the peer site at once | Rejected on paper, not measured. The wait grows with the shard, which holds about 30 GB after seven years. It also needs proof that the two silent replicas form no quorum elsewhere, and a timeout is no proof. |
| **Five replicas from seven nodes up (chosen)** | Two failures cost one election. See the figures below. |
| Five copies of files too | Not needed. A write has five nodes to choose two from, and a read has the other site. |

## The restart rules did not carry over

The first guess was that nothing in `multiraft` had to change, since every threshold was already computed from the voters. The model of one group had
a constant quorum of two. Extended to five voters, it refutes five rules. Each is now a mutation with a recorded trace, and each loses a committed entry with no cold start.

| Mutation | Counterexample | Rule now |
| --- | --- | --- |
| `majority-replaces-missing-voter` | A follower acknowledges an entry and restarts on an old disk. Three voters without the entry answer it, and the leader is waived. The leader then reaches one of the three and commits with the forgotten acknowledgement. | A waiver is a cold start unless the disk is proven current, as it always was with three. |
| `answers-are-unordered` | The same, but the leader commits, restarts on an old disk too, and answers last. | After an unverified answer, all voters are asked again. That costs one round trip. |
| `only-third-voter-is-missed` | A promoted learner leads, and the others have not applied its promotion, so nobody waits for its answer. | An unapplied promotion makes an answer unverified at any size. |
| `learner-ignores-leader` | A learner forgets an entry that follows its own promotion. | Beside a missing voter, a learner needs the leader's answer. |
| `half-of-four-voters-suffices` | Two of three commit a promotion and forget it. The other two of four are verified. | A majority must be verified, or one of two. `VoterCounts.intersectsQuorums` changed alike. |

With a quorum of two, a forgotten reply completes a quorum at once, and the other member remembers it. With three, the reply can wait in a partial quorum.
The release had these holes in the site map of a large site, and in any shard that had four voters during a move. None was seen in a running cluster.

The first four came from reading the rules, and the model confirmed the written traces. The fifth came from 50,000 random walks. The walks are weak at this size: with the
first mutation, minutes of them found nothing. The exhaustive search ended only for four voters with one restart (3.6 million states, before the last two changes to the model).
The final rules pass 1,000,000 walks each for 4, 5, 3 to 4, 4 to 5 and 3 to 5 voters, 204 million states in all.
Two further violations were defects of the model: its new partial replication committed an entry of an earlier term, and it forbade a deposed leader to overwrite a surplus copy.

The recovery model passes with three voters at one site and five at the other, and with four and five. That shows little, because it gives all running voters of a group the same verdict.

Two alternatives to the cold start were rejected on paper. Waiting for the missing voter keeps the node unready for up to `replace_after`.
Crash vectors, by which a leader discards the replies of a voter that has restarted, need a new durable format.

## Growth

- A group gains one learner, becomes stable, and then gains the next. Adding both at once was the first plan. But the site map re-creates a retired group once a majority
  of its *listed* replicas is deleted, and one voter with two learners is such a majority while the other two voters can still commit.
- Growth first ran after rebalancing, and shared its four slots, so groups could wait at four replicas, two of them in one rack. The process test once lost a shard's leader with its rack,
  probably for that reason: its logs showed such moves, and its count of replicas included departing ones. Growth now goes first, and the test waits for a map without moves.
  While a group has four or six voters, one of three racks can still hold half of them. Avoiding that needs joint consensus.
- `is_growing` marks the learner as it does a moving replica, so its node stays ready during the snapshot.
- Growth waits for cluster version 5, because the release's restart rules are unsafe for five voters.
- The site map's group used to shrink below seven nodes. Now no group does, except that a decommission which leaves four or three nodes could otherwise never end.
- Five replicas fit three racks at two each unless two racks have one node each. The third rack is then a majority of the site, whose loss is a failover anyway.

## Moves that survive a rack

Five voters on three racks are 2 + 2 + 1. A move has six for a moment, and survives any rack only as 2 + 2 + 2. Removing first is no better, since two of four voters always share a rack.
So the order within a move cannot help, but the choice of moves can: the new replica goes to the rack that has one. Balancing now takes such moves first, and a decommission prefers such a successor if it spreads the group as well.

With 256 shards, one node added and then one decommissioned, summed over sites of 8, 9, 10, 12, 20 and 39 nodes:

| Planner | Moves | With three of six voters in one rack |
| --- | --- | --- |
| Before | 1,386 | 379 |
| Now | 1,561 | 38, of which 27 from 9 nodes to 10 |

It costs 13% more moves. The rest are moves between two nodes of one rack that no other move can replace. Forbidding them would leave the site unbalanced for good, to close a window of two membership changes.

**Growth is unchanged.** It passes through four voters, for as long as the fifth replica's snapshot takes. Only joint consensus avoids that.

## Results

In virtual time, each of the 21 pairs of seven nodes was killed, powered off, wiped and restored from a copy under load, and started again 2 s apart
(`SERAFIN_TEST_ALL_PAIRS=1 go test ./test/virtual -run TwoOfSeven`). All 84 runs had only `two_site` answers and no violation. The longest wait was 113 to 524 ms.

`TestUpgradedLargeSiteSignsWithoutOneRack` starts a cluster of `04f48ff` with seven nodes at one site and three at the other, grows it under load, and kills a rack of three.
In ten runs on a busy machine the longest wait was 299 to 639 ms. After the change to the order of growth, 20 runs passed at the lowest CPU priority on a saturated machine, with waits of 0.3 to 2.1 s.

60 random fault schedules with seven nodes per site (`SERAFIN_TEST_LARGE_SITES=1`) had no violation. With 40 nodes per site and 256 shards, in one virtual run each,
the longest wait was 472 ms for two nodes without power, and 698 ms for 13 adjacent ones, which is what a rack holds.

On one idle machine of 32 cores: `serafin dev --nodes-per-site 9` and `serafin bench --duration 8s`, three alternating runs before and after the change.
A fault lasted 4 s. No action failed, and none was `single_site`.

| Load | Figure, in ms | Three replicas | Five |
| --- | --- | --- | --- |
| 3,000/s of 4 KiB | p50 | 43.7, 38.6, 37.9 | 45.6, 40.2, 40.4 |
| | p99 | 157.2, 77.0, 75.5 | 92.7, 80.3, 80.8 |
| | CPU per action | 5.55, 5.34, 5.10 | 5.91, 5.93, 5.85 |
| 200/s of 400 KB | p99 | 81.9, 75.8, 73.7 | 77.8, 74.7, 74.9 |
| | CPU per action | 28.7, 22.8, 20.8 | 28.3, 24.8, 23.6 |
| 1,000/s of 4 KiB, a2 and a5 paused | Longest wait | 4,399, 4,478, 4,223 | 586, 666, 715 |
| The same, a7 to a9 paused | Longest wait | 643, 519, 703 | 513, 498, 826 |
| 200/s of 400 KB, b2 and b5 killed | Longest wait | 5,804, 4,893, 4,981 | 551, 578, 475 |

The host was busy during the first pair of runs. With small files, five replicas cost about 11% of the CPU, 2 ms at the median and 4 ms at the p99. With real files
the ranges overlap. Records take two thirds more disk. With three replicas the wait ended only because the nodes returned.

## What two dead machines can still stop

An *unknown* file of a group with two nodes down answers 503 instead of 404.

The following is [fixed](third-holder.md). A step could commit while its file is on only two nodes and has not crossed. If exactly those two die then, the other site's gate waits for the file, and that shard
confirms no later step of this site until one of them returns (FR1). One of the two must be the node that sends the file, and the window is the lag of the third copy.
None of the runs above hit it. To reproduce it in virtual time, cut a2 one-way from site b and from all of its site but a4, send it 200 creates, and power off both after 60 ms.
A create at a1 then failed for the full 2 minutes of the test. In a second run a4 returned, all creates succeeded, and the history had no violation.

| Option | Why not |
| --- | --- |
| Pass the gate if no live node has the file, as for a lost file | During a site's power cut some nodes die first. The step would pass, and its envelope's `two_site` steps would be unreadable at the survivor, which today drops the step. |
| Append only after the third copy | Every action would wait for the slowest of three disks. |

## How a site grows, in release 0.3

- Each site counts its own members, whether or not they run, except those that are being decommissioned.
- A site that reaches seven nodes adds the replicas by itself, four at a time, while its nodes are up and have space. With three racks, a shard that is growing does not survive the loss of one of them. Nor does one that moves into a rack with two of its replicas, from the promotion of the new replica to the removal of the old one. The site makes such a move only if it has no other. `serafin node list` counts growing and moving shards.
- A group loses a replica only if a decommission leaves fewer nodes than it has replicas.
- With three racks, each holds at most two of five replicas. That needs three nodes outside the largest rack; otherwise `serafin status` reports `shared_rack`.
- In a smaller site, two dead machines stop the shards that they share, at both sites. Start one, or [fence](../docs/runbook.md#fenced-site) their site.

- A host is identified by the HOST with which its node joined. Names are not resolved, so spell each host one way.
- A site needs a majority of its nodes, so keep each host and rack below half of them.
- A write takes a substitute for a slow file replica only on a further host. A site with three hosts has no substitutes, so two dead nodes on different hosts
  can stall writes at both sites for 30 s, until their site [fences itself](../docs/runbook.md#fenced-site).
- `init` and `node add` refuse a host that is in two racks or both sites, or that runs the witness. Loopback addresses are exempt.
- If all nodes of a site have the same loopback address, as in a local cluster, each counts as a host.
