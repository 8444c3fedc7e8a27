# N65: SIGTERM cuts moving requests after 5 s

**Found by** two independent testers, of the operator's tools and of the environment, both models.

**How it showed.** An upload of 8 s got a broken pipe 5 s after SIGTERM, although the manual said that requests finish.

**Cause.** One undocumented timeout of 5 s served every kind of stop.

**Fix.** A planned stop waits 25 s, which with the handover of leadership fits into the 30 s of the systemd unit. The manual states it.
A node that stops because of its disk still waits only 5 s.

**Test.** `TestStopFinishesSlowUpload` fails on 6375e6b, and passed ten times with the fix. Both testers' scripts pass.

**Cost.** One slow client delays a stop by up to 25 s. A request that needs longer is still cut, and its client must repeat it at another node.

**Rejected.** No limit: the supervisor's SIGKILL would cut the same request, and skip the handover.
