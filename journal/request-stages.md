# Where a request's time goes

The stage timing and the workloads were [removed](removed-features.md) after 423ab7f, and restored after `04f48ff`. Two things differ. The bulk window keeps its explicit
`has_crossed_link`, so no decision depends on these estimates. The log line also has the shard and the client's request id; the header has no shard, since only an operator can use it.

Every bottleneck so far was first supposed and then tested, because a node reported only the total duration of a request. With eight machines on an
action's path, a p99 named none of them.

## Options

| Option | Verdict |
| --- | --- |
| Distributed tracing | Not built. It needs a collector and sampling, and a sample misses the slowest 1% in a run of ten seconds. |
| Histograms only | They show which stage has a long tail, but not whether the same requests are slow, nor on which node. |
| A recorder in the request's context, reported in `Server-Timing`, histograms and a log line | Chosen. The generator then sees every request's stages beside the latency that it measured. |

A span subtracts whatever is recorded while it lasts. So an upload that reads the body inside its write, 32 parts in parallel, and a list that calls 256
shards all add up to about the elapsed time, and no caller has to know about the others. Plain sums would have exceeded it many times.

The request id is random. A counter would be cheaper, but would tell each tenant how many requests the others send.

## The gate

The gate is at the other site and handles shipments, not requests. The receiver returns how long a shipment waited for files, and a step takes the value of
the shipment whose confirmation released it. Away from the home, the wait for the file happens at the home before the append, and the answer comes from the
mirror, so the next shipment carries that wait. Both are estimates when several shipments are handled in one pass. Exact values would need a list of
positions per shipment, for a number that no decision uses.

The first version named the peer's leader from the API node's cache. That cache is filled only for the shards that the node leads, so the slowest 1% mostly
had no node. The local leader now names it in its reply.

## The slowest 1%

Percentiles of stages do not add up, and the slowest 1% of 80 generators is not the union of each one's slowest 1%. The generator sums the stages in buckets
of latency that are 5% wide. Buckets merge by addition, and the report takes them from the top.

## Workloads

`signed` needs a mean of 400 KiB and a tail to 25 MiB. With σ = 1, one original in 550,000 reaches that size, which no run would see. With σ = 1.2 it is one
in 40,000, about one per minute at the peak rate. The document of `bulk` has exactly the mean size, since one random draw would decide the whole run.

Since the restoration, a named workload spaces an envelope's steps by 1.5 s: at 250 ms the 1 s cache of file checks hid a quarter of the reads. Half of the envelopes of `signed` and
`bulk` have `expires_at`, which exposes the wait for the comparison of clocks. Signatures are sent whole.

A file is a range of an AES-CTR key stream, and a signature continues the saved SHA-256 state of its base, so the generator holds no content and hashes each
new byte once. Originals are hashed 50 ms before their create; before, that time counted as latency. At 200 actions/s on a shared, busy machine the generator
used 0.44 cores for `random`, 0.33 for `signed` and 0.26 for `bulk`, about a tenth of the servers. The cost of the recorder was not measured alone.
