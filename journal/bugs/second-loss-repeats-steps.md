# PF5: after a second loss of a site, the feed delivered a recovered step twice

**Found by** a model, by reading the work on release 0.4. Another model reproduced it in virtual time.

**Symptom.** Site a lost its disks twice, each time with a step that a consumer had read. A disk from the first loss returned, and the consumer got that step again.

**Cause.** A cursor had one [lost range](recovered-step-is-delivered-twice.md) per log, and the second replaced the first.

**Fix.** It keeps one for each loss.

**Cost.** About 25 characters of a cursor per shard and loss, for good. The limit on a request's header has room for one loss in every shard, and 16 KiB more.

**Test.** `TestCursorSkipsTheRecoveredStepsOfTwoLostGroups`.
