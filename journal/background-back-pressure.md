# Back-pressure on backlog, repair and handoff

The pause of repair, and the substitutes for late replicas of live writes, are [removed](removed-features.md).

**Problem.** One run of 8945481 on 2 x 40 machines, at 3,000 actions/s with 400 KB files, cut the link for 15 s. The catch-up moved 11 GB at about 550 MB/s.

| Phase | p99 of a second | Longest wait |
| --- | --- | --- |
| Healthy | 0.20 to 0.24 s | 0.7 s |
| Three machines degraded | 0.8 to 1.3 s | 2.8 s |
| Catch-up | 3.3 to 4.9 s | 10.5 s |
| Catch-up of 05315de | About 2 s | 4.7 s |
| Goal for the catch-up | 1.3 times healthy | 0.5 s |

In 11 s of the catch-up, four machines were the last replica in 727 of 982 slow local writes. Two of them took 1.6 to 2 s for writes to themselves,
so at least that queue is inside the node, and not in its network interface, which was the first guess.

## Causes and changes

The causes come from the logs of slow requests and from reading the code. No change was measured alone, and the constants were not tuned.

| Cause | Change |
| --- | --- |
| A write succeeds with two copies, so the backlog's window never counted the slowest replica's queue. | A write is late above 100 ms and three times the site's median. Until the next timely write, or for 1 s, background writes skip that replica and store two copies. Above 300 ms live writes use a substitute. |
| Repair pulls what a replica lacks, which includes the files in that replica's queue. | Each batch waits up to 1 s while this node or the source has late writes. |
| The throttle's floor was 8 MB/s per node, or 650 MB/s for both sites. It could not reduce this catch-up at all. | While the mean is raised and over 3% of live calls take 100 ms, the floor for bytes falls to an eighth. Beside live traffic a backlog starts there. |
| A handoff wrote to the first three nodes of the order, which omits a degraded replica. So each round wrote all surplus files again, to nodes that had them. | While a replica is degraded or late, it gets a hint, and only files without a quorum are written. |
| The gate fetched every file that was 300 ms late, which added three writes behind the same queue. | Such fetches have a budget of 1 MiB/s per node, with a burst of 4 MiB. Beyond it the gate waits 1 s. |
| An action pushed the files of all backlog steps of its envelope, also those that had come from the peer. | The peer's own steps are omitted. |
| Each push of up to 1 MiB ran beside its step, so a shard's log waited for any number of them. | The limit applies to a shard's sum. Further steps wait for their pushes outside the log. |

A window that makes a backlog write wait for its late replica was rejected without a run. With 4 slow nodes of 40, half of all batches have such a replica, so it would
stop the others' files too.

**Cost.** A catch-up beside a saturated site takes up to eight times as long. A skipped copy is missing until repair supplies it, possibly after `in_sync`.

**Left.** Each sender judges from its own few writes per second. The backlog's reads avoid only degraded sources, and the repair of derived copies does not pause.
