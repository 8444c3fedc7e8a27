# AU8: a cut-off site duplicated the rows of a bulk send whose row 0 was purged

**Found by** an independent tester of the HTTP API, the Go client and the CLI, a model.

**How it showed.** A bulk send was partly done at site a, its row 0 was purged, and it was repeated at both sites in a cut. 20 rows had 34 envelopes beside the purged one.

**Cause.** A site learns from the receipt of row 0 that the other rows may exist at its peer. A 410 has no origin, and counted as this site's.

**Fix.** A purged row 0 counts as possibly the peer's.

**Test.** `TestBulkSendWithAPurgedFirstRowWaitsInACut` fails without the fix. The tester's script passes.

**Cost.** In a cut, the site at which such a send began also answers 503 `key_in_doubt` for its missing rows.

**Not chosen.** Returning the origin with the 410 would avoid that cost, but changes a message between nodes for a rare case.
