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
use less CPU at moderate load, but one or two saturate at 100,000 writes per second. The proxy has four loops for messages on
a machine of this size. Connections for files have four of their own, so that a 64 KiB copy never precedes a heartbeat.

## Result

The table is in docs/local-cluster.md. Without the proxy, the same messages took a p50 of 0.14 ms at 100/s, 0.08 ms at
2,000/s and 0.11 to 0.15 ms at 20,000/s, with a p99 of 0.6 to 2.7 ms. The proxy's own share of the median is thus about 0.2 ms
at 2,000/s, and 0.3 to 0.45 ms at 100/s. At 100,000/s it keeps up, but misses the precision goal: p50 0.8 to 2.7 ms and p99 over 40 ms.

I expected a lower load to improve these figures. One later run at a load average of 6 to 9 was worse: a p50 of 0.68 ms at 100/s,
0.41 ms at 2,000/s, 0.86 ms at 20,000/s and 1.7 ms at 100,000/s. The cause is not known. Waking an idle virtual CPU is a candidate.

A message costs about 120 µs of CPU at 2,000/s, 50 to 70 µs at 20,000/s and 28 µs at 100,000/s. So each 1,000 idle heartbeat
messages per second between the sites cost a tenth of a core in the proxy alone.

With a real, idle cluster of 40 nodes per site, the `serafin dev` process used 0.08 cores, 88 MB and 7,323 file descriptors
(one 5 s sample, at a load average of about 9).

Not tried: kernel receive timestamps, which would take the reader's wake-up out of the error, and io_uring.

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
