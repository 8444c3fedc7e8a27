# SX1: a slow site looks like a full link

**Found by** `TestSeedingResumesAfterTheSendingLeaderFails`, in 3 of 18 runs: 16 uploads of 64 bytes toward a site with `slow b 250ms` got a 429 for a saturated link.

**Cause.** Once a write to a partner had taken over 1 s, a node sent it one write at a time, whatever their size. The third in line then waited for 2 s.
The spare partners were a wrong guess: 2 of 16 runs failed without them.

**Fix.** A slow write counts as a queue only while at least 64 KiB are pending. The test has its uploads again.

Larger files still took turns, because a write's latency does not tell its own bytes from the site's delay. Now, while writes to a node are slow, a probe follows one of them on the same connection.
It crosses after that write's bytes, and is answered without storing anything. Slow writes count as a queue only if that probe takes over 1 s too, or has not been answered yet.

**Tests.** `TestUploadsToASlowSiteGetNo429ForTheLink`, with files of 100 KB, failed in 8 of 9 runs without the probe, and in none of 10 with it.

**Cost.** A site that stores slowly now gets up to 16 MiB of writes per sender at a time, where it got one.
