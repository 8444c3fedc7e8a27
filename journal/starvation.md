# False detaches on saturated cores

## The problem

On 2 cores, `go test ./...` failed widely with verdicts on healthy sites and "witness is unreachable". The overload test passed alone. All figures are
from pairs of cores of a 32-core VM. A throwaway build logged each late delivery of the proxy, each late heartbeat reply and each late tick.

The suspects were the proxy's raw system calls, the event loop, `GOMAXPROCS` and the shorter timeouts. The raw calls were a wrong guess: with
2 processors and 2 loops the proxy does not use them. I changed neither the event loop nor `GOMAXPROCS`. There were four causes.

## The proxy got too little CPU time

`/proc/*/schedstat` showed about 100 runnable threads on 2 cores. Linux shares the time by thread, so a loop of the proxy got about 2% of a core,
while all traffic between the sites passes through it. It delivered up to 7.2 s late, while the nodes' own ticks were at most 250 ms late. The
nodes were thus right: the link was cut. They then reset their connections, and the new handshakes also had to pass through the proxy.

Two runs of `TestOverloadGivesNoSingleSiteAnswer` and the membership tests shared 2 cores for 3 minutes. Verdicts count once per node.

| Nice value of the nodes | Worst lag of the proxy | Verdicts |
| --- | --- | --- |
| 0 | 7,235 ms | 190 |
| 5 | 1,268 ms | 51 |
| **10** | 267 ms | 0 |
| 15 | 332 ms | 0 |
| 19 | 379 ms | 0 |

The first fix always lowered the nodes by 10 levels. That also makes them yield to compilers and load generators. Now the proxy's threads take
nice -10 where that is permitted, and the nodes are lowered only otherwise. A separate proxy process was not built: it would have the same share.

Lowering the nodes had no clear cost at 1,000 actions/s on 4 cores. The p50 of creates and signatures was 41.0, 44.8 and 44.3 ms before, and 46.8, 44.8
and 45.3 ms after. The p99 was 107, 115 and 82 ms before, and 221, 106 and 84 ms after.

Earlier tests missed this because they had idle cores. `scripts/measure-false-verdicts` adds spinning processes, but to one cluster, whose proxy has little to do.

## Starved nodes answer late

With the proxy on time, heartbeat replies were still up to 2.8 s late, also inside a site, while ticks were at most 1.3 s late. I assume that they
wait in the runtime's run queue behind the goroutines of a bulk send; I did not trace it. The verdict needs only 600 ms of silence.

A node now adds up the time of stalls of 150 to 800 ms: late replies and its own late ticks. Overlapping stalls count once, the first 300 ms are
free, and the sum decays by 50 ms per second. Twice the rest, at most 1.8 s, extends the silence for a verdict and for isolation. A longer stall counts
as an outage, so a node or a site that resumes from a pause extends nothing. The existing slack was not reused, because one late tick of 50 ms would
then delay a failover.

Three copies of the overload test at once on 2 cores:

| Change | Failed runs | Verdicts | Worst lag of the proxy |
| --- | --- | --- | --- |
| The extension alone | 3 of 6 | 30 | 2,566 ms |
| The priority alone | 1 of 6 | 9 | 655 ms |
| Both, with the proxy raised | 0 of 24 | 3 | 660 ms |
| Both, with the nodes lowered | 0 of 24 | 3 | 662 ms |

The verdicts of the last two rows are two events of 0.3 s and less, each within 6 s of a cluster's start. They gave no `single_site` answer. Probably
most of the peer's nodes were not ready yet.

The longest wait for a killed site at 700 actions/s on 4 cores was 954, 998, 1,019 and 960 ms before, and 926, 971, 942 and 1,093 ms after. At
3,000 actions/s, which overloads those cores, it was 4.8, 8.2 and 1.2 s before, and 16.5, 1.3 and 2.0 s after; those runs vary too much for a comparison.

The price is a verdict up to 1.8 s later during starvation and for 18 s after it. A first stall of over 600 ms, with no shorter ones before it,
still gives a verdict, since it looks like an outage.

Spinning processes alone gave no verdict before or after: 8 of them on the cluster's 2 cores, or up to 128 on the one core of site b.

## The tests asked for more CPU time than there was

Each test binary ran two clusters under open-loop load, and `go test` runs two binaries. One cluster of the membership tests alone uses most of
2 cores. With both fixes above and four clusters, `TestGrowingAndShrinkingFailsNoRequest` still failed, and `TestEachMachineIsKilledInTurn` did not
repair a node within 2 minutes. A detector cannot fix that. The limit on clusters is now shared by all test binaries of one `go` command: one per 4 cores,
and at least 2. Tests with two clusters, a cluster that doubles, or a compilation take two slots. No test's workload or limit changed.

## Seeding restarted for ever

In the same run with four clusters, a rebuilt site logged "seeding the shard from the peer site" every 19 s and never finished. That period is six
timeouts of 3 s. One page of the seed listed all file groups of the shard in series, up to 1,024 calls, and a retry began at the first group again. So
a site whose calls took over 12 ms could never seed 4 shards, and one with 3 ms could never seed a single shard. A new cluster seeds site b in the same way,
which explains the starts that never became ready.

A page now ends after 500 ms, with the next group as its cursor. With one shard and 24 spinning processes on one core, the cluster was not ready after
44 s before, and was ready after 10 s now. The simulation missed this because it replaces the listing, and idle cores list a group in far less than 3 ms.

## Result

On `5e9208e`, `go test -timeout 60m ./...` passed on 2 cores in 22 minutes. The cluster tests also passed there without `CAP_SYS_NICE`, in 19 minutes.

On real VMs with 2 cores, `TestOverloadGivesNoSingleSiteAnswer` still failed in 1 of 5 runs of the whole suite on `cb7d8d1`, and in 1 of 79 runs with two
copies at once on `c33f5e8`. Both times site b voted site a gone for 0.5 to 0.9 s, about 5 s after the start, at the onset of the bulk send. That fits a
first stall with no shorter ones before it, and is not fixed.
