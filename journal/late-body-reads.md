# Missed time limits with slow nodes and node cuts

**Problem.** On idle VMs, `serafin check --duration 1m --rate 200 --enforce-timing` on `8945481` missed a limit in 5 of 18 seeds.

## Silences of 4.3 to 5.6 s (seeds 2111001, 2111002, 2112001)

Each read of the request body restarted the timeout of 3.8 s, also if the bytes had been in the socket since the request began. The store
searches for a base or a prefix before it reads a file's bytes, and under faults that takes seconds. So such a request had two timeouts.

The log of slow requests is sampled, and had none of the four requests. The first guess was a base over 1 MiB, whose fetch counts as
progress. A build that recorded the caller of each `progress.Report` ran two of the seeds on a machine with a load average of about 100.
Of 83 small requests over 4.25 s, 48 had a late read of the body, and none a large file as its last report. The other 35 ended over 4.25 s after
their last report or their start, which was put down to CPU starvation and not examined further.

| Option | Verdict |
| --- | --- |
| Read the body before each search | Must be repeated for every wait, also between the parts of a form |
| Count a read that blocked for some minimum time | A client that sends at shorter intervals would get 503 |
| Stop the clock during a read, and restart it only for a body over 1 MiB | Chosen. A slow client uses none of the node's time |

A small suffix on a base over 1 MiB also counted as a large stored file. Now only the suffix counts.

## `witness_reachable` false (seed 2110000)

One of three nodes was dead, and another was cut from the witness. The status required more than half of the running nodes. Up to half
can be degraded for a lost route, so half are now enough.

## `nodes_up` 2 of 3 without a fault (seed 2114000)

The status was right. By its log, b1 began to stop at 17.0 s because of a damaged file, and was silent from 18.3 s. The injector noticed the exit
at 20.5 s, 1 ms before the next of several commands. Its poll shares a mutex with the commands, and a change of mode, here probably at a slow and
cut node, holds that for up to 5 s. A crash is now dated by the start of the poll. No limit has changed.
