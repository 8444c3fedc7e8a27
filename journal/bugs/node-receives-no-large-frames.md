# HS1: a node that cannot receive large frames keeps its shards down

**Found by** an independent tester of the core, a model.

**How it showed.** A port dropped frames over 1,500 bytes only towards a1. The node stayed ready, 8 of 24 shards had no usable leader, and 34 of 260 requests failed at both sites.

**Cause.** The fix of [N57](port-drops-large-frames.md) padded only the request of a heartbeat. The others held a1 down and routed nothing to it, but its own heartbeats succeeded.
Raft's responses are small, so it kept its quorums.

**Fix.** The reply to a padded heartbeat is padded too, so the node finds itself isolated. A leader that has been isolated for 0.5 s transfers to a voter that is down for it but still responds.
Earlier releases decode the padding as entries of node 0 and ignore them, so the change needs no cluster version.

**Tests.** `TestNodeThatReceivesNoLargeRepliesIsIsolated` and `TestIsolatedLeaderTransfersToRespondingVoter` fail without the fix. The tester's script then failed 0 of 685 requests, and gave no `single_site`.

**Cost.** Each node sends another 90 KB/s inside its site, or 30 KB/s in a site of over eight nodes.

**Rejected.** A follower that ignores a leader which is down. A group must work while liveness is wrong (`TestGroupWorksWhileLivenessReportsAllNodesDown`).
