# A repeated create made a second envelope at a resumed site (LE1)

**Found by** a model, while it [removed the clocks from reads](all-clocks-stopped.md).

**How it showed.** The witness is down, and site a is paused with all its clocks. Site b acknowledges creates. Site a resumes with the link up, gets
repeats without `Serafin-Tried-Other-Site`, and answers with other envelope ids.

**Cause.** Site a appended them under a lease that seemed valid. A takeover voids such a create, and the tie-break covers two attached sites. Nothing covered a peer that had only detached.

**Fix.** From cluster version 3, a create that a detached site has appended or kept has *precedence*. Either site withdraws its tentative create for it, and the mirror waits for that decision as in the
[tie-break](../simultaneous-creates.md). Confirmations carry the position of the last `Detach`. Without it, an abandoned create could make each mirror wait for the other.

A withdrawal must never remove an acknowledged create. So a site whose mirror is in doubt after a cold start claims no precedence, and a site withdraws for precedence no create from before its own cold start.

**Tests.** `TestCreateRepeatedAtAResumedSiteMakesOneEnvelope/no_witness` and `TestSuspendedSiteWithdrawsACreateThatItsPeerHasAcknowledged` fail without the fix. Both protocol models have the rule.

**Cost.** A create still takes one round trip. After a conflict, the shard's later writes at the resumed site wait until it has mirrored the backlog up to the winning create. Once site b has detached,
it looks up the key of each mirrored create, as site a always did. Neither was timed.

**What failed.** Precedence only for creates after the `Detach`. That passed the simulation, but failed 9 of 10 runs on real processes: site b had appended its first creates before its verdict.

**Rejected.** Asking the peer before each create, which doubles its latency. `disable_peer_lease` does that.

**What remains.** The documented duplicate, which the feed reports: the resumed site is also cut off, or a site has a cold start before the decision.
