# Ambiguous attempts across a change of leader

## Problem

`TestGrowingAndShrinkingFailsNoRequest` failed once in CI, and in 1 of 8 runs on a busy machine. During a decommission
one signature got 503 `outcome_unknown` after 200 ms, where it should have got 409 for being out of turn.

A leader that stepped down marked every operation that it held as ambiguous. An ambiguous retry may return only a
rejection that no later step can lift ([why](shard-state-machine.md#one-evaluation-function-for-every-wait)), and "not
your turn" is not one. The answer was safe, but a planned move must fail no request.

Earlier runs missed it because it needs a liftable rejection in flight at the moment of a transfer. The test has about 50
transfers and a few such rejections per second, each in flight for one round trip.

## Options

| Option | Verdict |
| --- | --- |
| Accept `outcome_unknown` in the test | No. The test states what an operator is promised |
| Drain forwarded writes before a transfer | Pauses the shard for one or two round trips per transfer, and Raft would have to ask the state machine first. Not built |
| Fence the earlier copy by the forwarder's Raft term | The home would have to replicate the highest term, or its own next leader would accept the copy. Not built |
| Track what can really still apply | Chosen |

An operation is now ambiguous only if it was proposed, or if its forwarded copy has no known result. A proposed operation
was valid a moment ago, so a later rejection is almost always a permanent one.

A former leader keeps a forwarded write until the home has answered, and then hands it back to its caller. It does not
pass the home's answer on, because it no longer checks that the answer comes from the peer's current group. The cost is up
to two more round trips for those writes.

## What the first draft missed

- A home that steps down sends its results without a report, which the forwarder takes for a refusal. It now reads the results of such a reply too.
- A departing replica is deleted within milliseconds of the transfer, and a stopped group runs no callbacks. The peer's reply now runs on a goroutine of its own once the replica has closed.
- A group that restarts for a snapshot runs callbacks again, at the same time as such a goroutine. A mutex orders the two.

A node that stops gracefully closes its connections right after its transfers, so its forwarded writes are still ambiguous.

## Result

With the workload doubled, 22 of 24 runs passed and none had `outcome_unknown`. The other two ran at the same moment and timed out in a stall of the whole machine.
The unchanged test then passed in all 24 runs of the whole suite on 8-core machines, and in all 5 that finished on 2-core machines.

On saturated cores with the data in memory, one run still had such a 503, after a wait of 950 ms, and others had shards without a leader for 4 to 7 s.
Raft groups were blocked for up to 4 s there. The probable cause is the installation of snapshots, which holds up all of a node's writes to Pebble; that was not traced.
