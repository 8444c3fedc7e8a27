# JF6: a backlog saturated the network of the returning site until it was drained

**Found by** a developer, a model, as the lasting part of [GT10](catch-up-starves-signers.md).

**Symptom.** In virtual time, live files took 46% of each node's network. For the whole catch-up, creates waited 1.3 to 1.8 s on average.

**Cause.** Each pulled file is written to two more nodes, and repaired to a third, which no limit saw. The pacer's small fragments pass a fair queue quickly. The throttle's floor grows with the cores, and a node that starts with a backlog takes its delay for the baseline.
Late copies then made the gate fetch and repair pull files that were only queued.

**Fix.** A node counts as starved while over a fifth of its live writes inside the site take 250 ms. It then pulls 64 kB/s, its gates wait 1 s before they fetch, and repair waits 2 s between a comparison and its pulls.
After 10 s, even with pauses, the backlog cannot be the cause, so the threshold doubles for a minute. Writes to a degraded node do not count.

**Failed attempts.** Holding the throttle at its floor changed nothing, because that is 2 MB/s on 8 cores. Nor did a lower limit after each pull: twelve batches per node had been admitted before it.

**Tests.** `TestBacklogYieldsToLiveFilesOnTheNetworkOfItsSite` measured a mean of 0.26 to 0.40 s in 12 runs, and fails without the fix. `TestBacklogYieldsToStarvedWritesOnlyWhileThatMayHelp` covers the end of the yielding.

**Cost.** If live writes are slow for another reason, the backlog loses 10 s per doubling in each minute, and each round of repair 2 s. Not measured on separate machines.
