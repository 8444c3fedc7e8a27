# HT5: one bulk key accepts two bodies if `Serafin-Rows` omits row 0

**Found by** an independent tester of client histories, a model.

**How it showed.** Row 1 of one body, and then rows 0 and 2 of another, succeeded with one key. A repeat of the first request got 422.

**Cause.** Only row 0 binds the key. A request that omitted it looked it up at its own site, and went on if it was missing.

**Fix.** The lookup also asks the other site. If both lack row 0, or the other is destroyed, the request gets 400. If the other cannot answer, it gets 503.
The shard's leader decides this, so it needs no cluster version and holds for each upgraded leader.

**Tests.** `TestBulkSendCannotOmitAFirstRowThatBothSitesLack`, `TestIsolatedSiteCannotOmitAMissingFirstRow`, `TestBulkKeyAcceptsNoSecondBodyAfterATakeover`
and, on processes, `TestBulkSendWithoutItsFirstRowWaitsAfterATakeover` fail without the fix.

**Cost.** One round trip for such a request if its site lacks row 0. Requests that split one send must wait for the one with row 0.
A send whose row 0 exists only at an absent site cannot be continued at the other until that site returns or is declared destroyed.
That is new only after a takeover, so only for a send that began at a site without its peer and without a grant. A `two_site` row 0 is not affected.

**What failed.** The first fix let the request go on if `Serafin-Tried-Other-Site` said that row 0 had gone to the absent site. After a takeover the
other rows were then created with any body. The site has nothing to compare the body with, so it must refuse.
