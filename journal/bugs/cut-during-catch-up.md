# K35: a cut during a catch-up blocked the returned site's envelopes

**Found by** a review, and reproduced by an independent tester of the record channel, both models.

**How it showed.** Site b returned after a takeover, created 12 envelopes, and the link was cut before the backlog had arrived. Both sites answered 503 for all 12.

**Cause.** A takeover barred every grant of b until b had mirrored the `Resync` of a, which follows the whole backlog. But b had long ingested that `Takeover`.

**Fix.** From cluster version 3, a takeover request names the last detach number of the peer that it bars: `closed` plus 1. The peer's `Resync` with that number needs a
confirmation, which counts only after it has ingested the `Takeover`. The command that appends the `Takeover` checks that `closed` has not changed since the request.
The ledger has four new fields. In a ledger without them, takeovers bar all numbers.

Three recovery rules took a site's takeover grant as proof that its peer had no grant. That now holds only while the mirror is skipping (`ExcludesPeerGrant`).
Without this change the recovery model gives up a granted step unreported.

**Rejected on paper.** Numbering the takeovers, so that b names the last one that it has ingested. One grant that a never used would block b again.

**Tests.** `TestReturnedSiteSignsItsEnvelopeInCutDuringCatchUp`, `TestTakeoverBarsPeerUpToBarredNumber`, `TestTakeoverWithoutBarredNumberBarsPeerUntilResync`, and the
mutations `takeover-bars-only-closed`, `takeover-grant-for-any-closed` and `takeover-excludes-later-grant`.

**Cost.** As in any cut, b has a grant now, so it is not taken over if it dies afterwards. If b restarts during its catch-up without one of its disks, it needs the witness.

**What stays 503.** A doubtful takeover still bars all numbers, because its `closed` may be old. This rule has unit tests and no mutation: the recovery model allows
forks after `site recover` on old disks, and a search of 45 s found no violation without the rule.
