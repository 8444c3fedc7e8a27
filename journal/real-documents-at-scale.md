# Real documents on separate machines

The workloads and the stage timing of these measurements are [removed](removed-features.md). The last commit with that code is 423ab7f.

[scale.md](scale.md#set-up) has the set-up, and [the manual](../docs/scale.md) the current figures. Pairs are p50 / p99 of creates and signatures in ms.

## What the machines allow

Medians of 24 transfers between idle machines.

| Transfer | BBR | CUBIC |
| --- | --- | --- |
| Round trip inside a site; between sites | 2.9; 31.4 | 3.3; 31.2 |
| 400 KB to one node of the site; to three | 4.6; 9.1 | 7.1; 9.0 |
| 400 KB across the link; striped over four connections; on a new connection | 40.8; 35.3; 128 | 36.1; 33.7; 126 |

A view needs four round trips inside a site (client, leader, two commits) and one across the link: 42 ms. A signature adds one for its copies: 45.
A file of 400 KB adds about 5 ms for the copies that leave one machine in series: 50.

## The bottlenecks

| Miss | Measured | Tried |
| --- | --- | --- |
| `random`, p50 | Body 6, local copies 12, commit 8, gate 1, confirmation 38, client 4. The step starts only after the local copies; the relay has no step. A machine is busy for 2.0 cores, of which the server has 0.75; the relay's figures are 1.25 and 0.4. | [Streaming, segment sizes, direct routes, a late third copy, unpaced sockets, socket priorities](streaming-writes.md). CUBIC on all machines gave 87 / 171 against 83 / 148 and 83 / 216. |
| `random`, p99 | The slowest 1% spend 41 to 74 ms at the gate and 17 to 25 in the body. No node has over 7% of them. | [Choice of partners and verdicts on late calls](moderately-slow-nodes.md), [both gates](late-files.md) |
| Signatures | Two local round trips precede the step. | [Five round trips became two](derived-files.md) |
| 4 KiB at 30,000/s | The server takes 1.22 cores against the release's 1.05, and the gate 12 ms at p50. An earlier pair at `7f72898` had 141 / 278 against 96 / 326. | Nothing. [Lookups per action doubled](one-machine-cost.md), probably because the 12 KiB route and the forwarded pins are gone. Their gain was within the noise on one machine, where a round trip is free. |
| A site's return | For 2 to 5 s the p50 is 200 to 800 ms. Single pairs of leaders wait for seconds, for a reason that is not known. | [Back-pressure](background-back-pressure.md), and the next section |

Not tried: committing the step while its local copies are written, which changes the protocol, and striping a file over connections.

## The return of a site

2 x 40 machines, `random` with retries, 15 s of silence.

| Commit | Longest wait at the cut | At the return | p99 of a second, from 6 s on |
| --- | --- | --- | --- |
| `8945481`, with a fetch at the gate after 300 ms | 2,837 | 10,535 | 3,300 to 4,900: worse than the release |
| `f3d2672`, with back-pressure and a budget for those fetches | 2,058 | 4,817 | 270 to 750 |
| `4e98128` | 2,022, 2,473 | 10,192, 3,300 | Medians 301, 236 |
| The same with `bfc325b` and `6f2d52d`: clients return gradually, and admission pauses | 1,832, 1,724 | 4,163, 4,147 | Medians 360, 308 |

The last design made the burst at the return longer, and two runs cannot show its small gain at the cut. `937f142` removes it.
With three slow machines, the p99 was about 1,200 at `8945481` and about 210 at `f3d2672`.

## Slow hosts

At `7f72898` a machine that was twice as slow as the others stayed in service, and `random` had 103 / 586 against the release's 125 / 462.
At `034912f`, while one host lost 1.5 to 1.8 vCPUs, it had 97 / 231, the release 103 / 1,729 and the relay about 61 / 1,400. So the store beats
the relay's p99 when a host is starved, and not otherwise.

## Doubts

- About one request in 20,000 waits 1.1 to 1.2 s, also with the release. No node logged such a request as slow. I supposed a lost SYN, but a
  second dial after 200 ms did not remove it.
- Fault rows have two runs, and the release one at 2 x 40. One 2 x 10 cluster lost a machine and is left out; its release run also had `single_site` answers.
  One release run with packet loss is left out of the ratios, because its healthy p99 was 962.
- In the slow-machine rows clients use that machine until `/readyz` fails, which is part of the longest wait.
- For the full link, two clusters shared a cap of 1,000 Mbit/s in equal parts per node. `bulk` at 3,300 actions/s on 2 x 10 had a p99 of 192 to 956 without a failure.
- Hosts drift by more than most changes gain: one build had a p50 of 106 and, three minutes later, 84. Variants were compared by their distance from views.
