# DC1: the proxy of a large local cluster ran out of file descriptors

**Found by** a run of `serafin check --nodes-per-site 40` with a hard limit of 20,000 descriptors, by a model. The proxy logged warnings, most requests
got 503, and the run went on as if the store were at fault.

**Cause.** One process held two sockets for every connection between the sites, and the recorder's HTTP connections, up to 128 idle ones per node.
There was no leak. These are the counts of `serafin dev` after 15 s at 100 tasks/s, without faults:

| Nodes per site | Descriptors, idle | Descriptors, loaded | Connections: control | request | record | files | other |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 4 | 438 | 454 | 44 | 32 | 32 | 80 | 4 |
| 8 | 1,494 | 1,522 | 167 | 128 | 128 | 286 | 23 |
| 12 | 1,201 | 1,425 | 342 | 181 | 25 | 98 | 12 |

Up to 10 nodes per site connected in advance. Larger sites dialed on demand, as they still do for most channels, and close no idle connection, so each of 12 channels can grow to a full mesh as faults
move leaders and partners. At 40 nodes per site one mesh takes 6,400 descriptors in the proxy, but only 80 in each node.

**Fix.** If the maximum exceeds half of the limit, the gateways are divided among child processes, each within the limit at its maximum.
A limit that is too low for one node's connections fails the start. A proxy that still runs out, as the single process of a capped link can, or that
loses a process, ends `serafin check` with that error. The recorder keeps at most 4,096 idle connections.

A first run with 40 nodes per site, at nice 19 on a saturated machine, never became ready, and one worker grew to 16,543 descriptors before it fell
to 2,260. Redials probably arrived faster than its loops took them. A gateway now has at most 32 such connections (`TestStarvedLoopHasBoundedPendingConnections`).

In a second such run no worker exceeded 3,500 descriptors, and together they held 25,000. It did not become ready within 2 min either, so
no workload ran in those attempts. [A later run](../independent-tests.md#from-f9a87ee-on) on a quieter machine completed. A whole run with 5 nodes per site, a limit of 2,000 and two workers had no violation.

**Not chosen.** Fewer channels or idle timeouts in the nodes would change the product to suit the test.

**Tests.** `TestWorkersHaveDescriptorsForEveryConnection`, `TestPoolForwardsAndCutsAllChannelsWithinTheDescriptorLimit`, `TestPoolReportsExhaustedDescriptors`, `TestPoolReportsExitOfWorker`.

**Cost.** Five more processes at 40 nodes per site, or nine with partitions inside a site. The recorder does not see a stall of those processes.
