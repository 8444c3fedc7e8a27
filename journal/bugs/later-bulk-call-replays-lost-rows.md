# TC1: a later `SendBulk` call returns receipts of lost envelopes

**Found by** an independent tester of grants, a model. The fix of [DK2](later-bulk-call-forgets-rows.md) caused it.

**How it showed.** A send of 20,000 rows failed when its cut-off site was wiped. After `declare-destroyed`, the same client repeated it and got nil and 20,000 receipts. Over 1,000 named no envelope.

**Cause.** The client delivered the `single_site` receipts from its memory without asking a site.

**Fix.** The later call sends the other rows, and then reads the envelope of each remembered receipt. It delivers the receipt after 200, reports `purged` after 410, and requests the row
after 404 or 503 `origin_destroyed`. That reason is new: until the rebuild, a lost envelope answered `home_unreachable`, as does one whose site is only cut off.
Any other answer fails the call and keeps the receipts. Requesting the rows with `Serafin-Tried-Other-Site` was rejected: after a takeover it creates DK2's duplicates.

**Tests.** `TestLaterBulkSendRequestsOnlyTheLostRowsAgain`, which fails without the fix, `TestReceiptCheckDoesNotRetryForADestroyedOrigin` and `TestReadReportsADestroyedOriginOnlyAfterTheDeclaration`.

**Cost.** One read per remembered receipt, 32 at a time. While the site of those receipts is absent and not declared destroyed, the call requests the other rows and then fails with 503.
