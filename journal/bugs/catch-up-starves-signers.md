# GT10: a site's return makes signers wait for 8 s

**Found by** an independent tester of load and limits, a model.

**Symptom.** After an outage of 20 s, with 30 actions/s of 400 KB on a link of 100 Mbit/s, requests waited up to 7.8 s, against 0.3 s before it.

**Cause.** That of [SR1](../return-at-peak.md), which has two parts. The lasting one was [JF6](backlog-saturates-returning-site.md), and is fixed.
The other is a burst in the first seconds. The gate fetches the files of the steps that were in flight at the outage, and each open envelope needs its earlier files for its next `two_site` receipt.
In the tester's script the returning site received about 8 MB of fetches and, by an estimate from its counters, 11 MB of pushes in 2.5 s, while live traffic left 5 MB/s. The paced backlog took under 1 MB.

**Open.** With JF6's rules the script's longest wait was 4.6 s, against 6.7 s without (one run each, a busy machine). These were tried in virtual time, with three runs each, and not kept:

| Attempt | Longest wait |
| --- | --- |
| JF6's rules alone | 1.3 to 2.2 s in 10 of 12 runs; the other two passed |
| The fetches of a node write at most 1 MiB at a time | 1.0 to 1.8 s |
| Also, the gate takes the files of a detached peer at the backlog's pace | 1.0 to 1.3 s. It delays the `Resync`, and so the returning site's own clients. |

On processes, a node that refused nothing early for 6 s after the return was tried too, since each 429 adds `Retry-After` to a wait. With one core per cluster, the longest waits were 5.0 and 11.5 s, against 7.2 to 14.1 s.
A variant without any early refusal on the link had 2.6 and 5.7 s. None met the script's 2 s, and the runs vary too much to show a gain, so neither was kept.

The pushes cannot yield, because the only alternative is a `single_site` receipt.

**Test**, allowed to fail. `TestCatchUpDoesNotStarveLiveRequests` caps the returning site's network in virtual time, and allows 0.5 s beyond the usual wait.
