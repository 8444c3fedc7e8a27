# Replicas with different programs

## Problem

Every replica validates each command again. With one limit changed in one program, replicas reached different seals and none noticed.

## Limits

A table of limits per cluster version would still be compiled into each program. So the command that raises the version carries the limits, and the
header stores them. A program with another constant then computes the same state.

## Everything else

The header holds a running hash of all writes, and the digest is the hash of the stored header. Within a command the writes are summed, so that the
order of a map cannot cause a false alarm. A snapshot carries the hash with the header.

| Where to compare | Verdict |
| --- | --- |
| In later commands | An idle group needs an extra commit, and a follower is unchecked until then. |
| A periodic scan of the state | Proportional to all data, and late. |
| **On appends and heartbeats** | No extra message. A follower learns of a commit from the next such message, which has that entry's digest. |

## Who is wrong

The first idea was a majority vote. But a leader answers clients and ships its log as soon as it applies. If two followers outvoted it, they would serve
seals other than those already shown. So a follower that differs always stops, and if both do, the group is rebuilt from the leader's replica and the
peer. A replica that has not led since its last match is quarantined but not merged, since it may hold a step whose rejection a client has seen.

The entries that a leader applies in its last 100 ms may reach the followers without a digest. Nobody has seen their steps: a leader [waits for a quorum's digests](bugs/divergence-at-a-transfer.md)
before it ships them, and while it is detached before it answers. A former leader that differs from its successor when it returns is merged like any other copy.

A change to the bytes that a command writes must now wait for a cluster version, even if older programs would ignore it.

## Results

`BenchmarkPairAction`, alternately on a busy machine: 59.7, 60.4 and 61.7 µs of CPU per action without the hash, and 59.7, 66.4 and 64.1 with it.

`test/recovery/programs_test.go` runs one node with a lower limit, and with a rule that adds 1 µs to each view. With the peer site down, the second
first lost acknowledged steps: the merge verified the leader's replica by building each step again, got another hash, and took it for damage. It now hashes
each step as it is stored. While the peer site is down, a shard that has lost both followers answers 503.

## Echoes and predictions in release 0.3

While S is detached, no answer, log entry, express copy or snapshot leaves its leader until a majority of the group has echoed the [hash of the leader's state](../docs/formats.md#format-versions).
The rejection of a request that was already proposed always waits for that. Each Raft vote carries the voter's last echoed hash, and a candidate whose own differs stops before it serves.

While S is attached, its leader puts a *prediction* beside each request in the Raft entry: a hash of the step's inputs, such as the envelope's last hash, and 8 bytes of the step's hash.
A replica with equal inputs that rejects the request or builds another step stops. If the inputs have changed since the proposal, the prediction is ignored.
Later shipments wait for a majority's echo after a request that did not become its predicted step, after any other new log entry, and after a change of leader. Predictions need cluster version 5.

Each connection announces the cluster version ahead of the messages that depend on it. Each shard commits it, with its limits, through its Raft log.
Any change to the bytes that a command writes needs a new version in `clusterversion`: a leader sends a running hash of its writes with every append
and heartbeat, and a follower whose own hash differs [stops](../docs/runbook.md#diverged-replica). A leader sends its last hash before it transfers the leadership.
A leader also [waits for that comparison](../docs/protocol.md#when-a-step-is-final) while it is detached, and after a command whose result it did not predict.
