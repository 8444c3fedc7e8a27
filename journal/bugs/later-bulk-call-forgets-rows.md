# DK2: a later `SendBulk` call requests rows that have receipts

**Found by** an independent tester of the API, a model, from reading the code.

**How it showed.** Against mock nodes: a call got a `single_site` receipt and failed with a definite error. The next call with its key asked the other
site for all rows, without `Serafin-Tried-Other-Site`. In a cut, that site would create them again.

**Cause.** The rows' states ended with the call, and only an unknown outcome recorded a site.

**Fix.** A `single_site` receipt records its site. The client keeps those receipts of its last 32 failed bulk sends, by tenant, key and hash of the body.
The next call requests the other rows, and delivers them [if their envelopes exist](later-bulk-call-replays-lost-rows.md). A `two_site` row is safe to repeat.

**Test.** `TestLaterBulkSendRequestsNoRowWithASingleSiteReceipt` fails without the fix.

**Cost.** The memory of those receipts, and one SHA-256 of each body. Another process knows nothing of them.
