# SX1: a slow site looks like a full link

**Found by** `TestSeedingResumesAfterTheSendingLeaderFails`, in 3 of 18 runs: 16 uploads of 64 bytes toward a site with `slow b 250ms` got a 429 for a saturated link.

**Cause.** Once a write to a partner had taken over 1 s, a node sent it one write at a time, whatever their size. The third in line then waited for 2 s.
The spare partners were a wrong guess: 2 of 16 runs failed without them.

**Fix.** A slow write counts as a queue only while at least 64 KiB are pending. The test has its uploads again.

**Open:** larger files still take turns toward such a site. The rule has no way to tell their own bytes from the site's delay.

`TestUploadsToASlowSiteGetNo429ForTheLink` shows that with files of 100 KB, and is expected to fail.
