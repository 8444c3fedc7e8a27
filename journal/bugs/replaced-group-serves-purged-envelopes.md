# GK4: after `site recover`, the replaced group returned purged envelopes

**Found by** an independent tester of records, a model.

**Symptom.** Two of five nodes were paused, and `site recover` rebuilt their shards. When they resumed, up to 24 of 160 later reads returned a purged envelope, and up to 19 of 80 lists lacked a hold.

**Cause.** The old replicas still formed a Raft quorum, and confirmed their leader among themselves. Terminal reads and holds do not ask the peer site, which alone knew that they were obsolete.

**Fix.** Three rules, of the [freshness round](../freshness-rounds.md). A lost group is replaced only once a quorum of the site has stored the loss. A request waits until its node has the map of a quorum.
Each call names the lowest generation that the caller's map allows, and its bootstrap, and another group refuses it. Surveys and cleanup's reference queries ignore the terms of such a group.

**Cost.** That of the round, about 20 bytes per call, and one delivery of the map to all nodes before a replacement.

**Tests.** `TestSeparatedHalfOfASiteServesNoReplacedGroup`, `TestLostGroupCountsAsReplaced`, `TestReplacedGroupMeetsNoGroupCondition`, `TestRelayedCallKeepsTheGroupConditionOfItsCaller`.
No test of a cluster sends a current node's call to a replaced leader, and none fails without the delivery of the loss.

The tester's script ends before its verdict, because since GK9 a plain `site recover` is refused without two voters. A copy that adds `--confirm-data-loss` got 410 for all 160 reads, and the hold in all 80 lists. With the rounds disabled, that copy got 32 purged envelopes. An [independent copy](../reproductions-on-release-0.4.md) also passes, and fails on release 0.3.
