# Freshness rounds

## Problem

Site maps, fences, keys and quotas were pushed, and a silent node counted as stopped. Only a restart made a node catch up, so one that was paused or cut off contradicted commands that had succeeded:
[GS9](bugs/resumed-node-accepts-revoked-token.md), [GL2](bugs/half-site-serves-replaced-group.md), [GK4](bugs/replaced-group-serves-purged-envelopes.md), [GL5](bugs/decommission-leaves-old-group-serving.md),
[GK8](bugs/fenced-site-acknowledges-writes.md), [GS19](bugs/resumed-node-ignores-new-quota.md) and [GO12](bugs/safe-to-stop-trusts-stale-map.md).

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| Catch up after a detected pause | It needs a clock, which stops with a suspended machine, and it misses short partitions. |
| A lease from the site | The same clock, and every command would wait for the leases of silent nodes. |
| A read through the site map's Raft group | Each of its elections would stall all requests of the site. |
| A fence that fails if the silent nodes are a quorum of a shard | One stale leader commits through fenced followers. It covers no other command. |
| A round at the shard's leader | It covers no token, file or quota, and would be a second round in series. |
| A round with a quorum at the node that receives the request | Chosen. |

## Design

- **Quorum.** A majority, or half of the members with a majority of the site map's group. Commands deliver to the same quorum, or to a majority.
- **Counting.** A reply counts once this node's state includes the one that it describes. A node that cannot store a newer map therefore serves nothing. A node answers only after its admission and its fetch of the keys and quota notices, so an empty disk vouches for nothing.
- **Calls.** A round first calls the healthy successors of the node, one more than a majority needs, so one silent machine costs no time. Every 50 ms it calls all that have not confirmed. One round runs at a time, so overload makes batches larger, and adds no messages.
- **Limits.** A round fails at once on an isolated node, after 1.5 s if too few nodes are up, and otherwise after 3 s. It counts ticks, so the node's own pause fails none.
- **`/readyz` makes no round.** The first version did. The Go client abandons a node whose probe is slow, and probes would have added rounds under overload. It asks the failure detector whether a quorum is up.
- **Models.** None has nodes that cache a site map, so none has this rule.

## What it does not cover

- A request that the other site forwards passes a round only there. A replaced or fenced leader can receive it. Only the cross-site protocol guards that answer, and no test of this rule covers it.
- A site that was suspended or restored as a whole needs the [outside round](bugs/time-after-suspension.md#the-outside-round).
- A node that was paused before the cluster reached version 6 makes no round until it hears of that version.
- A quorum under one list of members need not intersect one under a list that is several changes later. A node would have to miss those changes together with a quorum of the old members, and each member command needs such a quorum.

## Cost

`TestRequestsWaitForFewLocalHopsInSeries` counted two more hops inside the site for every kind of request, such as 10 instead of 8 for a create. A download from a node that has the file takes one round trip inside the site instead of none.
Both tests now subtract the round. `TestMergeRestoresAcknowledgedStepsFromAnUncommittedTail` delayed all messages to a leader, whose requests then never passed their round; it now delays the followers' disks.

A virtual cluster of 2 x 40 nodes with 256 shards ran the default mix at 300 actions/s, for 1 s of warm-up and 3 s. Each cell is one run, on a busy machine. "Without" is the same code with `ConfirmState` returning at once.
No action failed, and no answer was wrong. Processes were not measured at that size, and neither was saturation.

| | Without | With |
| --- | --- | --- |
| Action, p50 and p99, in ms | 33.2, 64.4 | 33.5, 65.3 |
| Download, p50, in ms | 0.3 | 0.7 |
| CPU of the whole process, in s | 16.4 | 20.2 |
| Messages of the round | 0 | 147,000 |
| Messages of seven other methods, among them Raft frames, shard calls and heartbeats | 241,000 | 240,000 |
| Two nodes of a site fall silent: p99 and longest wait of an action, in ms | 93, 426 | 187, 467 |
