# HT5: one bulk key accepts two bodies if `Serafin-Rows` omits row 0

**Found by** an independent tester of client histories, a model.

**How it showed.** Row 1 of one body, and then rows 0 and 2 of another, succeeded with one key. A repeat of the first request got 422.

**Cause.** Only row 0 binds the key. A request that omitted it looked it up at its own site, and went on if it was missing.

**Fix.** The lookup also asks the other site. If both lack row 0, or the other is destroyed, the request gets 400. If the other cannot answer, it gets 503,
unless `Serafin-Tried-Other-Site` says that row 0 went there.

**Tests.** `TestBulkSendCannotOmitAFirstRowThatBothSitesLack` and `TestIsolatedSiteOmitsAMissingFirstRowOnlyAfterAnAttemptAtItsPeer` fail without the fix.

**Cost.** One round trip for such a request if its site lacks row 0. Requests that split one send must wait for the one with row 0.

**What remains.** After a takeover, a site without row 0 believes the header, so that a client can finish a send that began at the lost site. It cannot compare
the body then, as for any key that only the absent site knows.
A 503 would stop every such send until that site returns. `TestBulkKeyAcceptsNoSecondBodyAfterATakeover` is expected to fail.
