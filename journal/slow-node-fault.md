# Slowing one node of a local cluster

This fault was [removed](removed-features.md) after 423ab7f, and restored after `04f48ff`. Meanwhile the proxy of a large cluster had been divided among
processes. Moved sockets stay with a proxy in the supervisor, so no descriptor crosses processes, but there a cap holds per process. `--cpu-period` is new, for stops of 400 ms in every 500.

`serafin fault slow NODE` must slow all that a node sends and receives, on established connections too, without root and without a
hook in the server. Only traffic between sites passed through the proxy. Every local benchmark runs on this cluster, so a healthy
one must not pay for the fault.

## Options

Only the last was built, so the others have no measurements of their own.

| Option | Verdict |
| --- | --- |
| Always relay in-site traffic, by giving each node's topology file the proxy's addresses | The proxy costs about 45 µs of CPU per message (0.41 cores at 9,000/s), and every Raft round would cross it twice. `splice` saves the copy, but not the system calls or wake-ups of small messages. |
| Change the addresses at the onset | A node reads them once. |
| Reset the connections, and capture the redials | A reset fails pending calls, which a slow machine does not. |
| Socket options alone | `TCP_TX_DELAY` needs a pacing qdisc, which loopback lacks. `SO_MAX_PACING_RATE` is per socket. |
| Move the live sockets into the proxy at the onset, and back at `heal` | Chosen. |

## Moving a live connection

The supervisor is the nodes' parent, so `pidfd_getfd` gives it their sockets. While both processes are stopped:

1. It writes a random marker into each socket, and reads the other up to the marker. That yields the bytes in flight, wherever they are.
   Waiting for `SIOCOUTQ` to reach 0 would depend on delayed ACKs, and would not see into the proxy.
2. `connect(AF_UNSPEC)` disconnects both. Descriptors and epoll registrations stay valid, and `epoll_wait` polls a socket again before it
   reports it, so the processes never see the reset.
3. Both connect to the proxy, which first sends the drained bytes. TLS sees an unbroken stream.

The way back is a TCP simultaneous open. On loopback the first SYN is refused at once, so `IP_MINTTL` makes that socket drop the reset.
A connection with more than 64 KiB in flight stays in the proxy, and is tried again every 500 ms.

A client's socket is not the supervisor's to move. There `SO_RCVLOWAT` and `TCP_CORK` hold back the node's end, and a 1 ms poll releases it.
With `--delay 50ms`, curl took 72 ms for the first request of a connection and 104 ms for the second. The first read of a connection
does not wait for epoll, so it can escape the hold.

## Cost

A healthy cluster has the same paths as before, and no polling. Each wake-up of a proxy loop checks one more empty link and an empty heap.

`scripts/measure` at 3,000 actions/s for 8 s, alternating, on 32 shared cores at a load average of 77 to 112:

| Run | CPU ms per action, before | After | Create and sign p99 ms, before | After |
| --- | --- | --- | --- | --- |
| 1 | 2.060 | 2.151 | 109 | 137 |
| 2 | 1.905 | 1.923 | 220 | 129 |
| 3 | 1.849 | 1.764 | 239 | 176 |
| 4 | 2.087 | 2.192 | 147 | 126 |

The mean CPU time is 1.6% higher, which is within the spread. These runs cannot resolve 1 ms of p99.

As an unprivileged user, with 5 nodes per site and 300 actions/s of 100 KB, `slow` and `heal` each took 80 to 110 ms. No request failed, no node
logged a warning, and the supervisor's descriptors returned from 668 to the initial 540. In that single run, with clients on every node:

| Fault | Worst p99 of a second, ms |
| --- | --- |
| none | 70 to 83 |
| `slow a1 --delay 50ms` | 934 |
| `slow a1 --bandwidth-mbit 50` | 2,179 |
| `slow a1 --cpu-share 0.2` | 192 |
| `cut a1 b` for 2.5 s | 2,703 |

## In the random check

`serafin check --degrade-nodes` adds a last series, so the other series of a seed keep their random numbers. It was off by default until
the server [avoided slow nodes](degraded-nodes.md). The checker does not count either fault as a separation of the sites.

Of the seeds 8000 to 8005 (50 s, rate 100), three reported two envelopes for one create. The new faults were not the cause: four failed in the same way
without them. After `f60e226` the six seeds had no violation, and three `status_follows_faults` warnings.
