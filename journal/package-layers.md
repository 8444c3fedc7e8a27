# Package layers

## Problem

`04f48ff` had 76 directories side by side under `internal/`. Nothing showed that files and records are two channels which meet in one place, and nothing
kept them apart. The shard, which is meant to do no I/O, linked the transport and the event loop through two imports. Several jobs had more than one mechanism.

## The move

The packages moved into 15 layers in one scripted commit (`d03086c`), before any other work branched. A second (`274852e`) merged the small packages,
renamed metaphors and made depguard enforce the order. Moving one layer at a time would have made every open branch rebase 15 times.

| Plan | What happened |
| --- | --- |
| Merge three packages into `net/socket` | The transport has a type of that name, so it is `tcpsocket`. |
| Rename `liveness` to `failuredetector` | Kept, since it is a standard term. |
| Rename the metaphors everywhere | Protobuf fields keep their names. |

## The nine imports against the order

| Import | Cut |
| --- | --- |
| `shard` to `witness` and `coverage` | Their value types and one pure rule moved to `domain/failover`. The plan was `records/grant`, but `cluster` may not import `records`, so that would have reversed the violation. |
| `multiraft` to `admission` | `OpenDB` takes the cache size. A read-only DB now has a fixed cache of 64 MiB. |
| `datadir` to `pack` | The disk reserve moved to `disk/space`. |
| Five between the operator's commands and the server | The handlers moved to `server/adminapi`, and the shared types to `membership/nodeapi` and `domain/keychange`. |

The version tracker moved from `base/clusterversion` to `net/versiontracker`, because its file made every user of a version constant link Pebble's `vfs`.
The plan was `cluster`, but the transport needs it.

## One mechanism per job

| Job | Before | Now |
| --- | --- | --- |
| Serving the store's interface | `Coordinator`, with 85 methods | `EnvelopeService`, `BulkSender`, `SiteController`, `StatusAggregator` and `query.Service`. Site control stayed in the package: it shares the `Summary` message and its private rules with the status. |
| RPC numbers | 20 bases, of which `blob` had four | One table in `transport/methods.go`. Its values were computed from the old expressions. Each package keeps a local name beside the description of the payload. |
| Replica counts | `ReplicaCount` for both Raft and files, and three definitions of the file quorum | `placement/policy.go` |
| Is a node usable? | Each caller combined liveness, votes, probes, late writes and read load | `domain/nodehealth`, with four ordered states. It is in `domain` because `files` may not import `cluster`. |
| Subscriber lists | Seven copies | `syncutil.Subscribers` |

`NodeHealth` calls `transfer.Links` for suspicion instead of being told. Suspicion depends on the time since the last reply, and a query starts the probe
that ends it, so reports would need a timer per node. Raft and the shard router still read liveness directly. They ask only whether a node is down.

## Evidence that nothing changed

The SHA-256 of the simulation's full trace was compared for seeds 1 to 200.

| Commits | Change between them | Traces |
| --- | --- | --- |
| `04f48ff`, `274852e` | The move, merges and renames | Equal |
| `274852e`, `12c3cce` | The nine cuts, the coordinator and the method table | Equal |
| `ee94422`, `153577e` | `NodeHealth` and the replication policy | Equal |

The traces differ between `12c3cce` and `ee94422`, where the code for cluster versions 1 to 3 was deleted. The simulation runs only the shards and the witness's rules, so for the
coordinator and `NodeHealth` the evidence is the process tests. The rolling upgrade from `04f48ff` exercises the method numbers.

| 3,000 actions/s of 4 KiB for 10 s, idle machine of 32 cores, alternating runs of `scripts/measure` | `04f48ff` | `274852e` |
| --- | --- | --- |
| p99 in ms | 70.1, 52.8, 51.5 | 54.7, 52.1, 51.9 |
| CPU per action in ms | 3.05, 2.87, 2.79 | 2.96, 2.83, 2.84 |
