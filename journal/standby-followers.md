# Standby followers

## Problem

At 2 x 40 nodes with 256 shards and 3,000 actions/s, a group gets 12 entries and 14 ReadIndex rounds per second, so nothing batches. Each round went to four followers.
Raft sent 47 of an action's 87 [messages](periodic-messages.md), and caused 9.6 writes of the commit log.

## Design

A leader sends a round at once only to the followers that complete a quorum. It chooses them by the time from an append to its acknowledgement, which includes their disks.
The appends of the others, the *standbys*, are merged and leave with the next tick, within 100 ms, or above 32 KiB. All groups of a node tick together and have the same few followers, so they share that write and its fsync.
The standbys' ReadIndex heartbeats are dropped. If the quorum takes three times the fastest follower's latency, at least 5 ms and at most 50, everything deferred leaves at once.

**Safety.** Raft sees a delayed append or a lost heartbeat, and quorums do not change. The one modification is that a deferred append leaves with the leader's applied index as its commit index,
and only while that leader still serves the term of the append. Raft's own next append would carry at least that index, and a follower commits no further than the append's last entry.
Nothing is deferred during a transfer, a membership change or a wait for [digest echoes](bugs/divergence-at-a-transfer.md), and deferred appends precede their heartbeats. Followers need no new code, so there is no version guard.

**Slack.** An entry of a group of five is on three replicas at its commit, as it could be before, and on five within 100 ms instead of about 1 ms. A group of three defers no append, because its entries would have only two copies for that time.

**Probes.** Raft answers a heartbeat response with an empty append if the follower has entries in flight. Under concurrent reads that was 1.1 appends and their responses per action at 2 x 3.
The probe is now sent only if the follower's last append is 50 ms old. A later append detects a gap by itself.

## Rejected

| Option | Why |
| --- | --- |
| Skip the local ReadIndex if the peer's lease shows no newer step | A deposed leader can still reach the peer while its successor is detached under a grant. |
| Skip the peer's ReadIndex | The same with the sites exchanged. |
| The reader probes a quorum of the peer's replicas itself | Six messages either way, but all across the link. |
| Rank the followers by heartbeats | They do not show a slow disk. |
| A deferred append takes the current digest | `TestCandidateThatDiffersFromAConfirmedStateNeverServes` needs an append without it, and the heartbeat in the same write has it anyway. |
| A deferred append keeps its commit index | Standbys then applied one tick later, with the heartbeat that makes them quiescent. `TestTwoOfFiveVotersRestartWithoutAColdStart` failed. |

## Cost in latency

Waiting for two chosen followers could be slower than waiting for any two of four. On 2 x 10 VMs at 750 actions/s of 400 KB, `69a5631c` was compared with
`minImmediateAppendCount = 4`, which sends every append at once. The mean of the stage `commit` was 11.9 ms against 12.1 for views in the first pair of runs, where its p99 was 42 against 57.
In later runs, over all writes, it was 10.2 and 9.1 against 7.8. So the cost may be 1 to 2 ms, within the noise of so few runs.
One node received 42,000 Raft frames per run instead of 66,000. The variant had 41,000, so that gain is from reads and probes. Deferred appends save shared writes and syncs:
in virtual time at 2 x 40, 7.2 writes of the commit log per action instead of 9.6. Their gain in CPU time was not measured alone.

In virtual time, a follower that falls silent delays one request by 5 ms (`TestSilentFollowerDelaysARequestOnlyUntilTheHedge`).
