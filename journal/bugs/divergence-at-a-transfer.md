# CI25: a diverged leader that hands over its leadership forks envelopes

**Found by** `TestProgramWithAnotherRuleLosesNoSingleSiteStep`, once, on `1e27a8a` at a load average over 300. **Open.**

**How it showed.** Node a1 ran a program that computes other hashes for views, and site b was down. a1 acknowledged views, and 20 ms later other nodes served their own version 3 of those envelopes.
The checker reported 15 violations of `one_order`. a1's replicas were then quarantined as those of a former leader and merged, which opened forks. No step was lost.

**Likely cause,** from the logs and the code; it has not been reproduced. The three shards were returning to their preferred leader, 3 s after its restart. Raft sends `MsgTimeoutNow` once the target has the log,
which can precede the leader's apply of the last entries. The target then campaigns without having seen their digest.

**Not tried.** Starting a transfer only after the leader has applied its whole log. A crash of the leader at that moment would remain; only a follower's digest before each answer would cover both.
