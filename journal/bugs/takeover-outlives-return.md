# TI1: a cut during a catch-up makes two envelopes for one key

**Found by** an independent tester of creates, a model.

**How it showed.** The witness was paused, the link was cut, and site a was killed with creates in flight. Site b built a backlog and then took over. Site a returned, and the link was cut again
during its catch-up. Then 20 new keys went to a, and with `Serafin-Tried-Other-Site` to b. They made 40 envelopes.

**Cause.** `resolveKeyInDoubt` created a key in doubt whenever the peer was absent and the mirror was skipping after a `Takeover`. Skipping ends at the peer's `Detach`. But b's mirror waited at an
abandoned create before that `Detach`, until a had ingested the `Takeover` behind the backlog. Meanwhile a accepted private creates, which no `Takeover` voids.

**Fix.** A `Takeover` frees a key in doubt only until the leader accepts a report of the peer. From cluster version 4 the leader commits that, so that its successors know it.
The key then gets 503, as it already did in a shard whose mirror had reached the `Detach`. No rule of `crosssite` changed.

The other users of `VoidsPeerCreates` do not have the mistake. In `WillVoidCreate` and `voidReplacedCreates` the origin applies it only to its own creates that were never final,
and `mayPeerHoldAbandonedCreates` only adds a lookup.

**Tests.** `TestTakeoverFreesNoKeyInDoubtAfterThePeerHasReturned` and `TestKeyOfReturnedSiteMakesOneEnvelopeInCutDuringCatchUp` fail without the fix.
On processes, 20 keys made 40 envelopes before the fix and 20 with it, also after a restart of each node of b during the second cut. All 30 repeats of in-flight creates succeeded at b after the handoff.

**Cost.** One more commit per shard at a return. If the returned site is lost again before the mirror has reached its `Detach`, keys in doubt get 503 until it is back or declared destroyed.
Such a key is denied, so if it belongs to an abandoned create of site a, it then waits for its shard's catch-up. Below cluster version 4, a change of leader during the second outage forgets the return.

**What remains.** A site that restarts during the cut and never reaches its peer accepts keys too. The peer cannot know that, and the [API's manual](../../docs/api.md#repeating-a-create-at-the-other-site) names the case.

**Rejected on paper.** A new leader that distrusts every earlier `Takeover` needs no new field, but one election would refuse all keys in doubt for the rest of an outage.
