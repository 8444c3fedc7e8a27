# TW1, TW2: the client blocked a resumed bulk send at both sites after an attempt with known results

**Found by** an independent tester of the fix of [AW1](bug-resumed-bulk-send-blocks-both-sites.md), a model, on `d4f6612`.

**How it showed.** A send began at site b and was resumed at site a. Both sites answered 503 `key_in_doubt` until a link cut ended:

- TW1: for 11,615 of 12,000 rows, if the callback had failed once during the cut.
- TW2: for about 23,000 of 30,000 rows, if the cut began during the resumed send. `e7c7479` does that too.

**Cause.** The fix of AW1 omitted `Serafin-Tried-Other-Site` only if the attempt's error was `key_in_doubt`. Here it was the callback's error, or `peer_unreachable`.

**Fix.** A `single_site` receipt causes the header only if its row is requested again. A callback's error causes it only if a requested row lacks a definite result.

**Tests.** Two cases of `TestOnlyRowsWithAnUnknownOutcomeBlockTheOtherSite` fail without the fix. `TestLaterBulkSendRequestsNoRowWithASingleSiteReceipt` had required the needless header.
It now forbids it, and requires it where a row with a receipt is requested.
The script of TW1 passes. That of TW2 still fails, but for 384 to 864 rows in three rounds, which is [TW3](bug-cut-drops-denial-reply.md).

**Cost.** None known.
