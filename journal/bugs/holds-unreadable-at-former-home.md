# GH3, GS7: a confirmed hold could not be read during a link cut at the site that had placed it

**Found by** an independent tester of client histories, and another of holds, both models.

**Symptom.** A hold was placed during a drain, and the home returned. In any later cut, the list got 503 `home_unreachable` at the former home.

**Cause.** A former home must not show a change that reached the new home after a purge. It tested whether it had ever changed the row.

**Fix.** The leader tracks a settled position: the peer has confirmed it, and the mirror has reached the end of the peer's log as of that confirmation. Only a later change makes the site forward the read. The leader stores the position when it covers a further change, at most once a second, so a new leader knows it during a cut.

**Tests.** `TestFormerHomeListsItsConfirmedHoldDuringLinkCut`. It fails without the fix. Both finders' scripts pass.

**Cost.** A field of the header, and cluster version 6.

**Alternatives and limits.** The confirmed position alone would allow what `TestHoldThatReachesTheNewHomeAfterItsPurgeIsNeverShown` forbids. Clearing the row at a transfer was rejected on paper, because it misses takeovers and merges.
