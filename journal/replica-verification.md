# Verifying a restarted replica

## Problem

Raft assumes that a replica remembers its votes and entries. `05315de` checked that once per node: a restarted node asked its site for
the highest disk counter seen, and after one second the answers of a majority sufficed. With a1 restored from a copy, a3 stale and a2
three seconds late, a1 and a3 elected a leader without the last signatures, and a2 then followed it. The same code took an empty
directory for a lost disk, so two unmounted volumes made the third node delete the only replicas.

## Where the check lives

- **A longer wait at admission.** Rejected on paper. Any timeout has a slower disk, and waiting for all 40 nodes stops a site for one dead machine.
- **Per replica, in the Raft layer (chosen).** A forgotten vote or entry always involved another voter of that group, so only those need
  to answer. Queries ride in Raft frames, which batch them per node.

## An old disk keeps its vote

The first design quarantined every disk whose counter was behind. That makes things worse: the group loses a voter, the other two then lack
its answer, and a restored machine needs the operator. An intact old disk is only a voter with a short log, and the best of all three logs is
the best that exists. So the counters now decide only whether the *shard* may trust that log.

## Going on without a voter

Three kinds of evidence waive a missing voter: the site's counters, a peer that covers the shard, and the operator.

| Option for the voter that was waived | Cost |
| --- | --- |
| Replace it in the site map | Simple, but a machine that boots 2 s late is copied again in full, and its old replicas are scanned |
| Let Raft repair it | Unsafe. The group may reuse a term that the voter knows, and etcd/raft accepts an append below its commit index without comparing terms |
| **Jump the term, and compare logs across the jump (chosen)** | One query. A prefix rejoins as it is; anything else is quarantined first |

The jump was random at first, on the argument that a returning voter with a higher epoch only causes a slow merge. The model refuted that.
Two voters restored from before a cold start draw a lower epoch half of the time; the third then wins inside its old epoch, the shard sees no cold
start, and a commit that only those two had is gone. Epochs now follow the wall clock. The model also found that a voter which had led for a
moment in the new epoch skipped the comparison, so that now depends on the epoch of the applied entries, not of the last.

The peer's proof was first meant to compare the replica's log with the peer's mirror before any vote. That needs the state after entries
that are not yet known to be committed. It is now split: the Raft layer asks only whether the peer has the shard and no grant is open, and
the shard compares the logs once it has a leader, before it serves.

Considered and rejected: letting the witness's counters waive a voter while a grant is open. It would spare the operator after a wiped
node plus a power loss at a site that is alone. But a copy taken within one heartbeat of the stop would pass, and the result is a second seal.

## The site map

The map has no peer, so its group waives a missing voter once a majority of the site has been asked for newer maps. A ballot among a
majority was the alternative. It was rejected because it can drop a committed map with no bad disk at all. After a cold start the first map skips
versions, incarnations and cleanup epochs, since a restored map would otherwise pin files at an epoch that the shards have passed.

Found by reading: two bootstraps of one site both began at generation 2^32 with the same Raft ids, so their replicas would have exchanged
entries. The first ballot is now random.

## Wrong guesses

- Telling an old program by "no handler for this method" fails, because a new one has no handler for the first milliseconds. The cluster
  version decides instead, and until it rises the former admission rule applies.
- A replica first counted as verified once it had the answers. If the holder of the best log then stops, nobody can win an election. It now
  counts as verified only with that log, and asks again after 2 s without a leader.
- Three Raft tests restarted one node while they isolated another, and hung. That is the new rule at work; they now state the waiver.
- "Once all nodes have replied, follow the most frequent bootstrap" hung 2 of 170 first starts. A node received the first map during its own survey,
  found that nobody had reported it, and reset its disk.
- A site on empty disks was at first seeded also if the witness had lost its ledger, with possible loss reported. The storage sweep unmounted a node and
  the witness together, as one power loss can, and an envelope forked. An empty witness now proves nothing, and a takeover that the peer holds
  is proof by itself. Distrusting a witness that has only restarted went too far: a wiped site then needed the operator after a restart of everything.
- The counters had to vouch for a majority of the voters. A site that stopped while a replica was replaced came back with two voters, one of them old, and
  never confirmed. One voter of every quorum is enough.
- Distrusting an empty witness also stopped the runbook's rebuild after `declare-destroyed`, if the witness's disk was lost too. The declaration now counts like a takeover.
  It raises `closed`, which hid the lost site's open grant from the seeder, so the declaration itself reports that grant as possible loss.
- The declaration for shards without a leader required the site's verdict that the peer is gone. One intact node beside two empty ones has no verdict,
  so `declare-destroyed` and `site recover` each failed for lack of the other. The witness's word now suffices.
- The best log was taken from all answers. A leader that had removed itself held a longer log than any voter, so nobody could be elected. Only voters count now.
- A replica that still lacks the best log gets no Raft ticks, so that it cannot campaign. It therefore never gave up on a silent leader, and refused every vote.

## A remount during the startup of a site

Seed 2312000 of the random mode (`4e98128`) left 9 of 12 shards without a leader at site a. Node a2 had run on an empty directory and become a voter there.
The site was killed, and a remount hid that directory 0.42 s after the restart, before a1 and a4 had started. The witness had been wiped and site b was itself
unconfirmed, so no evidence could waive the voter. The site needed `site recover`, as its logs said. The decommission and `site recover b` only waited for those shards.
A defect in the verification or the site map was a wrong guess; the server did not change. The checker had two defects.

| Defect | Change |
| --- | --- |
| It allowed the command only if the remount began before the other kill had ended, which is when the processes are launched. | It allows 1 s for the startup. That is below the 1.2 s by which the storage sweep delays a remount. |
| One mutex serialized the recoveries, so `site recover b` would have blocked the command for site a, for which it waited. | The recoveries share the lock, and still exclude faults of whole sites. |

One scripted run reproduced it: `site recover b` was still waiting after 10 s, and both commands completed 2.1 s after `site recover a` began, with no violation.
That run took 33 s and was not kept as a test. The seed itself was not rerun. A startup slower than 1 s can still cause this false report.
