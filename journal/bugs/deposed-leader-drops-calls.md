# CI7: a deposed leader left calls unanswered

**Found by** `TestTakeoverAfterCrashOfBothSitesSatisfiesAllChecks`, on one schedule, in which a feed watch got no reply.

**Cause.** The end of leadership drops the callbacks of `runAsLeader` and `proposeCommand`. Since 4958fa7 a feed request waits in such a callback,
where `endAllWatches` does not see it. Its node then waited for the call's timeout, over 10 s for a watch, and delivered no event of that shard to long polls.
File requests, cleanup requests and every call to an empty group had the same defect.

**Fix.** `openCalls` holds these calls, as the leader already did for those of the peer, and refuses them when the role ends.
Of the other callers of `runAsLeader`, probes, comparisons and declarations were tracked already. A retirement owes no reply, and a witness report is by contract given only by a leader.

**Tests.** `TestDeposedLeaderRefusesOpenCallsWhenItStepsDown` (six kinds of call) and `TestDeposedLeaderOfEmptyGroupRefusesOpenCalls` fail without the fix. The original schedule was not replayed.

**Cost.** One list element for each open call.
