# Cluster version 5 on separate machines

## Questions

One machine cannot answer these, because its nodes share one network stack and a round trip inside a site costs nothing there.

1. Does a node whose network is capped at 200 Mbit/s become degraded, and do healthy machines of unequal speed stay in service?
2. Which stages hold the longest waits when a site goes silent and when it returns?
3. Why does one request in 20,000 wait 1.1 s?
4. What do fewer transfers, fewer serial round trips, deferred Raft messages, other pack writes and other socket options gain where the network costs time and CPU?

Two sites of ten machines are the smallest cluster with five replicas in which most files are stored on other nodes than the one that receives them.

## Set-up

Virtual machines of 4 vCPUs on shared hosts, joined by software tunnels: 3 ms inside a site and 30 ms between the sites. Four more machines generate the workload `random`.
Each run has a new cluster of 256 shards, 8 s of warm-up, and 12 to 15 s of measurement. In every run some machine lost 0.8 to 1.7 vCPUs to other tenants.
The *relay* is a reference program that only streams the same bytes to three disks per site.

## Before any speed work

One run each at 750 actions/s, in this order. Latency is p50 / p99 of creates and signatures at the worse site, in ms.

| Program | Latency | Server's cores | Machine's cores | MB/s sent per node |
| --- | --- | --- | --- | --- |
| `66852cb` | 165 / 327 | 1.19 | 2.41 | 80 |
| Relay, worst generator | 80 / 151 | 0.47 | 1.28 | 67 |
| `04f48ff` | 147 / 309 | 0.98 | 2.10 | 76 |
| `66852cb` | 138 / 341 | 1.01 | 2.19 | 79 |

- A signature's mean in the first run: body 8, local copies 36, peer copies 6, commit 18, gate 16, confirmation 79, client 11. A view takes 93 ms at p50, so small messages wait too.
- Under load the smoothed round trip of a connection inside a site was 12 to 30 ms, against a minimum of 3.5. BBR paced several of those that carry files at 150 to 430 Mbit/s, which is 8 to 22 ms per file.
- In one node's profile, the buffered `pwrite` of the packs had 24% of the CPU time, against 7% on one machine. Raft groups had 13%, index lookups 5%, AES-GCM 7%, `memmove` 5%, stack growth 3.5% and SHA-256 2.4%.

Faults at `66852cb`, 500 actions/s with retries, one run each. The healthy p99 of a second was about 230 ms. No action failed.

| Fault | Longest wait | Then |
| --- | --- | --- |
| One node's network is capped at 200 Mbit/s | 2.4 s | It was degraded after 3.4 s, and the p99 was 204 to 391 ms from then on |
| A site goes silent | 1.5 s | |
| It returns after 15 s | 4.4 s | A p99 of 600 to 3,400 ms for 12 s, mostly in `confirmation`, and then about 330 |
