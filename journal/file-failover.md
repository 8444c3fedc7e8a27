# Leaving a dead node without flooding a slow one

**Problem.** A node that dies at the other site is silent, and may cost only a few hundred milliseconds. A timer that sends the file again
does that, but on a saturated link or disk every call is late, and the copies make it later still.

**Choice.** Lateness only starts a probe, on the control connection. A node is abandoned when it answers neither the probe nor any other
call for 125 ms, or three probe latencies. Inside a site a write goes to a substitute only if the replicas have stopped answering all
writes and the substitute has not. A plain timer was not built, for the reason above.

Figures are from 3 nodes per site in one process, behind the link proxy at 30 ms, on a machine shared with other builds.

| Case | Result |
| --- | --- |
| Partner silenced at 1,500 uploads/s, liveness never told | no error; longest upload 283, 286 and 344 ms in three runs |
| 100 KB uploads at 1.5 times a 50 Mbit link | acknowledged files were 99% of the link, so next to nothing crossed twice; 31 of 734 got `overloaded` |

**It still collapsed under CPU overload.** One run of an unrelated measurement showed a median of 6 s. I reproduced it with 15,000 uploads/s
for 2 s, each followed by the gate, with all six nodes on two threads. Three runs each:

| Version | Time to finish | CPU per upload | Failed, of 24,000 to 30,000 |
| --- | --- | --- | --- |
| First | 21 s, 59 s, 61 s (the test's timeout) | 1.3 to 4.8 ms | 22,000 to 25,000 |
| Timers back off with the wait | 17 s, 21 s, 60 s | 1.1 to 4.0 ms | 11,000 to 25,000 |
| Also the five changes below, measured only together | 5.9 s, 8.0 s, 8.6 s | 0.38 to 0.47 ms | 0, 0, and 4,357 `overloaded` |

My guess, the 25 ms timers of waiting calls, was the smaller part. The profile showed 40% of the CPU in second transfers, most of it polling a
congested link every 5 ms. A starved process does not read its replies, took its partners for silent, and ignored the first answer when it came.

1. A timer that fires late is evidence about this process, and gives no verdict on the other node.
2. A silent partner is left only for one that answers.
3. A late answer to the first transfer ends the wait for the second.
4. At most 256 fetches and second transfers run at a time, and the wait for a congested link backs off.
5. A lookup that only timed out starts no fetch; some node must have said that it lacks the file.

**The gate's wait for a file in flight** is twice the longest recent wait that ended in an arrival, and at least 150 ms. The first version used
three times the average of all waits. By arithmetic that runs away once a third of the files need a fetch, since each such wait contains the timeout.

**Large files** use a window of four chunks per destination. With real processes, 256 MiB went up at one site in 2.3 to 2.6 s (the window allows
140 MB/s at 30 ms) and down at the other in 0.3 to 0.6 s, and added at most 35 MiB of resident memory on any node, with 3 and with 6 nodes per site.
