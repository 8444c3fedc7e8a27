# The proxy between the sites of a local cluster

Every local benchmark includes the proxy's timing error and CPU time. The goals were an error well under 0.5 ms each way,
100,000 small writes per second, 1 GB/s, thousands of connections, and no cost when idle.

Unless noted, figures come from `BenchmarkForward` on a 32-core AMD EPYC virtual machine that was shared with other builds. The load
average was 25 to 52.

## Event loops instead of goroutines

Two goroutines per direction with `time.Sleep` would be the shortest code. It was rejected without being built: an idle Go
runtime waits in `epoll_wait` with a timeout in whole milliseconds, which alone exceeds the error budget. The proxy has its
own edge-triggered epoll loops with one timerfd each. The delay is constant and the queue is FIFO, so arrival times are
ordered and a queue replaces a timer heap.

## Number of loops and timer resolution

I expected the wake-ups to dominate, so that coarser timers would save much CPU. Two rounds of 1 s runs, as cores and p50
of the extra delay in ms. The load average was 44 to 48 in the first round and fell from 45 to 33 during the second, so
the later rows of the second round had an easier machine.

| Loops | Resolution | 2,000/s | 20,000/s | 100,000/s |
| --- | --- | --- | --- | --- |
| 4 | 50 µs | 0.31, 0.43 / 0.30, 0.33 | 1.04, 0.58 / 1.27, 0.61 | 2.4, 9.9 / 2.9, 1.6 |
| 1 | 50 µs | 0.16, 0.36 / 0.21, 0.29 | 0.46, 1.50 / 0.58, 0.62 | 0.8, 32 / 1.0, 26 |
| 2 | 50 µs | 0.21, 0.40 / 0.20, 0.23 | 0.67, 0.77 / 0.85, 0.21 | 1.5, 24 / 1.9, 5.4 |
| 2 | 125 µs | 0.26, 0.51 / 0.18, 0.22 | 0.63, 0.74 / 0.91, 0.23 | 1.6, 22 / 2.0, 15 |
| 2 | 125 µs, timer only | 0.22, 0.45 / 0.19, 0.24 | 0.65, 1.15 / 0.91, 0.25 | 1.7, 22 / 2.0, 8.9 |
| 1 | 125 µs, timer only | 0.22, 0.61 / 0.17, 0.24 | 0.49, 1.16 / 0.53, 0.30 | 1.0, 28 / 1.0, 24 |

"Timer only" ignores the sockets when the next deadline is within one resolution, to batch reads. Neither it nor the
coarser timer gained anything measurable, so the guess was wrong at these resolutions, and both were dropped. Fewer loops
use less CPU at moderate load, but one or two saturate at 100,000 writes per second. The proxy had four loops for messages on
a machine of this size. Connections for files have four of their own, so that a 64 KiB copy never precedes a heartbeat.

## Result of the first round

The extra delay had a p50 of 0.24 to 0.86 ms up to 20,000 messages per second, including the receiver's wake-up. Without the proxy, the same messages took a p50 of 0.14 ms at 100/s, 0.08 ms at
2,000/s and 0.11 to 0.15 ms at 20,000/s, with a p99 of 0.6 to 2.7 ms. The proxy's own share of the median is thus about 0.2 ms
at 2,000/s, and 0.3 to 0.45 ms at 100/s. At 100,000/s it keeps up, but misses the precision goal: p50 0.8 to 2.7 ms and p99 over 40 ms.

I expected a lower load to improve these figures. One later run at a load average of 6 to 9 was worse: a p50 of 0.68 ms at 100/s,
0.41 ms at 2,000/s, 0.86 ms at 20,000/s and 1.7 ms at 100,000/s. The cause is not known. Waking an idle virtual CPU is a candidate.

A message costs about 120 µs of CPU at 2,000/s, 50 to 70 µs at 20,000/s and 28 µs at 100,000/s. So each 1,000 idle heartbeat
messages per second between the sites cost a tenth of a core in the proxy alone.

With a real, idle cluster of 40 nodes per site, the `serafin dev` process used 0.08 cores, 88 MB and 7,323 file descriptors
(one 5 s sample, at a load average of about 9).

## Second round: receive timestamps

Each message paid two wake-ups of a loop: one for the read, from which its delay counted, and one for the delivery. Both cost
CPU time and both added to the error. A cluster at 3,000 actions/s makes only 6,000 to 9,000 writes per second across the proxy,
and the proxy used 0.55 to 0.73 cores for them.

The machine was shared again, and its host was short of CPU: where it was sampled, 5 to 7 of the 32 vCPUs were steal time. Medians
and CPU time are usable. The p99 is not, as shown below. The benchmark now ends a message's delay at the receiver's kernel
timestamp, for the old proxy too, so these figures exclude the receiver's wake-up and are lower than those above.

Each row adds one change to the previous one. One run of 0.7 s each, as p50 of the extra delay in µs, and cores of the loops:

| Change | 100/s | 20,000/s | Cores at 20,000/s |
| --- | --- | --- | --- |
| Deliver before reading, no rounding of deadlines | 364 | 223 | 0.98 |
| Count the delay from `SO_TIMESTAMPNS`; raw reads and writes | 184 | 64 | 1.14 |
| Ignore the sockets while the next delivery is under 200 µs away; wake at most every 100 µs | 142 | 91 | 1.05 |
| Raw wait for the timer | 122 | 66 | 1.06 |
| One loop for messages instead of three | 158 | 85 | 0.58 |

- **Timestamps** give the precision, because a late read no longer matters. TCP reports the time of the last segment that a read
  returns, so a byte is never early. Two writes that share a read both get the time of the second, which is why the sockets are
  not ignored for longer.
- **One loop** gives the CPU time, because deliveries share wake-ups. A cluster gets a further message loop per 24 processes.
- **A short time slice** (`sched_setattr`, Linux 6.12) lets a waking loop preempt a node. In a real cluster at 3,000 actions/s the
  median lateness of a delivery fell from 246 to 150 µs, and in another pair of runs from 267 to 101 µs.
- **One write for all due segments of a stream.** One loop had saturated at 50,000 writes per second on 1,600 connections (p50 26 ms).
  On the 36 connections of a small cluster it now needs 0.6 cores at that rate. This change was not measured alone.
- **The runtime's monitor thread** was my blind spot: the benchmark counts only the loops' threads, and after the changes above the
  real proxy still used 0.56 to 0.62 cores. `perf` showed 33% in `sysmon`, which polls every 20 µs while goroutines block in system
  calls. A loop with recent traffic now blocks in raw calls, if at least half of the processors remain free. The process went
  from 0.57 to 0.45 cores, in runs with 5,600 and 4,200 writes per second.

Old and new alternately, 1 s per cell. The old proxy has one run in the rows with 50,000 and 100,000 messages per second, and three in the
others. The new one has the last two runs.

| Messages per second | Old p50, µs | New p50, µs | Old cores | New cores |
| --- | --- | --- | --- | --- |
| 100 | 636, 609, 455 | 249, 144 | 0.03 | 0.03 to 0.05 |
| 2,000 on 1,600 connections | 338, 493, 245 | 153, 149 | 0.29 to 0.39 | 0.34 to 0.37 |
| 9,000 | 336, 669, 230 | 155, 112 | 0.74 to 0.79 | 0.40 to 0.42 |
| 20,000 | 491, 806, 259 | 355, 278 | 0.84 to 1.05 | 0.51 to 0.52 |
| 50,000 | 478 | 869, 1,003 | 1.24 | 0.58 to 0.64 |
| 100,000 on 1,600 connections | 2,333 | 6,371, 2,507 | 2.6 | 2.5 |
| 2,000 beside 1.1 to 1.2 GB/s of files | 339, 563, 245 | 184, 149 | 1.7 to 1.9 | 1.8 |

In the last pair of runs on a real cluster at 3,000 actions/s, the process used 0.68 cores before and 0.47 after. No message was early;
the smallest extra delay was 5 µs. With an idle cluster of 3 nodes per site it used 0.064 cores before and 0.035 after (one 8 s sample each).

The goal of 0.3 ms at p99 could not be checked. The new p99 was 0.6 to 9 ms up to 50,000 messages per second, and from 9,000/s it was
usually worse than the old one. I suspected the single loop or the short time slice, but in twelve runs at 20,000/s one, two and three
loops, with and without the slice, all had a p99 of 6 to 35 ms. The loop's thread had waited in the guest's run queue for only 1 to
21 ms in all per run, while the guest had 3.5 to 4.9 s of steal time.

Not improved: files still cost 1.5 cores per GB/s, for two copies of each byte. `splice` would need pipes that hold the 16 MB in flight,
and an unprivileged pipe holds 1 MiB. Two descriptors per connection are inherent in a proxy. io_uring was not tried.

## Knowing both ends of a connection

A killed node must be silent on the connections that it dialed too, so the proxy must know the dialer. TLS 1.3 encrypts the
client's certificate, and all connections come from 127.0.0.1. One port per target does not identify the dialer, and one per
pair needs 3,280 listeners at 40 nodes per site. Instead each process has one gateway port, which identifies the dialer, and the
server name in the ClientHello identifies the target. `hold bulk` needs the ClientHello anyway.

## The bandwidth cap

If every connection may add one read to a full queue, the delay grows with the number of connections. If waiting
connections are served in plain rotation, a heartbeat waits for one quantum of each. So the link admits 1 ms of bytes at a
time, only while the queue is under 100 ms, and connections whose last read emptied their socket go first. With nine streams
filling 200 Mbit/s, files got 24.6 MB/s, the messages the other 0.4 MB/s, and a message's median delay was 99.7 ms.
The queue has no lock because one loop owns it, which limits a capped proxy to one core.

## Behavior and precision in release 0.3

Each child gets `GOMAXPROCS` of twice its share of the cores, and at least 4, unless the environment sets it.
If the nodes outnumber eight or more cores, each runs on a [block of about four](many-nodes-on-one-machine.md), with `SCHED_BATCH` and a timer slack of 1 ms.

The proxy runs 10 nice levels above the children, so that busy nodes do not stall the simulated network. With `CAP_SYS_NICE`
or a sufficient `RLIMIT_NICE` its threads run at nice -10. Otherwise the children run at nice +10, and yield to other programs too.

Bytes that are in transit when their sender is killed still arrive. Bytes that a cut or hold has stalled are lost with their sender.

### Slow nodes

| Flag | Effect |
| --- | --- |
| `--delay 50ms` | Delays what the node sends and what it receives, so a round trip grows by twice this. Up to `1m`. A `slow` without flags sets `50ms`. |
| `--bandwidth-mbit N` | Caps each direction, shared by the node's connections to both sites and the witness, with a queue of 100 ms. 0 is no cap. If the proxy of a large cluster has several processes, each applies the cap separately. |
| `--cpu-share 0.2` | The process runs for this share of every period, from 0.01 to 1. A paused node stays paused, also after `heal`. |
| `--cpu-period 500ms` | That period, from `100ms`, the default, to `1m`. |

A second `slow` changes only the flags that it has. The settings outlast `kill` and `start`.

Delay and cap apply to established connections, and reset none. The node's connections inside its site pass through the proxy until
`heal`. To move them there and back, the supervisor suspends both ends, typically for tens of milliseconds. This needs no root, but
it needs `pidfd_getfd`: Linux 5.6, and no seccomp profile or `ptrace_scope` that forbids it. A new connection inside the site is
direct for about its first 10 ms.

Clients' connections are slowed only approximately. Their cap is per connection. These can pass early: the first request of a connection,
the rest of an upload that the node is already reading, and all but the last segment of an answer. An answer is delayed by at most about 200 ms.

### The simulated network

All traffic that leaves a site passes through a proxy inside `serafin dev`, which does not terminate TLS.

With a cap, each direction is one FIFO router queue of 100 ms. Traffic to and from the witness shares the queues of the
storage site at its other end. A full queue blocks senders and drops nothing. A small message waits for the queue, but
not for the backlog that other connections have in front of it.

The proxy does not simulate packet loss, congestion control or the round trip of the TCP handshake. A one-way cut leaves
the other direction of an open connection working, whereas real TCP would soon stall it for lack of acknowledgements.

### Precision and cost

A byte's delay counts from when the kernel received it, and is never shorter than configured.

Measured with `go test -run '^$' -bench . -benchtime 1x ./internal/dev/devcluster/linkproxy` on a 32-core AMD EPYC virtual
machine, in one run at a 30 ms round trip. On a host that is short of CPU the p99 is several milliseconds.
The extra delay is one way, beyond 15 ms, from the start of the sender's write until the receiver's socket has the bytes.

| Load (200-byte messages) | Extra delay, p50 | Extra delay, p99 | CPU, cores |
| --- | --- | --- | --- |
| 100/s on 1 connection | 0.14 ms | 0.20 ms | 0.02 |
| 2,000/s on 1,600 connections | 0.07 ms | 0.16 ms | 0.15 |
| 9,000/s on 36 connections, as at 3,000 actions/s | 0.06 ms | 0.14 ms | 0.41 |
| 20,000/s on 36 connections | 0.06 ms | 0.24 ms | 0.50 |
| 50,000/s on 36 connections | 0.05 ms | 2.2 ms | 0.83 |
| 100,000/s on 1,600 connections | 0.05 ms | 19 ms | 2.8 |
| 2,000/s beside 1.5 GB/s of files | 0.06 ms | 0.65 ms | 1.4 |
| 2,000/s beside 9 streams that fill a 200 Mbit/s cap | 99.5 ms | 100 ms | 0.14 |

100,000 writes per second is close to the proxy's limit. It has up to four threads for files, and one for messages plus one per 24
processes, up to four. With a cap, one thread forwards everything.

The proxy holds two file descriptors per connection, and a node dials up to 12 connections to each other node. With 40 nodes per site that is
about 7,300 descriptors when idle, and at most 80,000. If the maximum exceeds half of the hard limit (`ulimit -Hn`), the proxy runs as child processes named
`serafin-link-proxy`, each within the limit. A capped link needs a single process. If that runs out of descriptors, `serafin dev` logs an error
and `serafin check` stops with it.
