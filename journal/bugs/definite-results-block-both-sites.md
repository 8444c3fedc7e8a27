# TW1, TW2, TY2: the client blocks a resumed bulk send at both sites after an attempt with known results

**Found by** an independent tester of the fix of [AW1](resumed-bulk-send-blocks-both-sites.md), a model, on `d4f6612`. Another found TY2 on `104365f`.

**How it showed.** A send began at site b and was resumed at site a. Both sites answered 503 `key_in_doubt` until a link cut ended:

- TW1: for 11,615 of 12,000 rows, if the callback had failed once during the cut.
- TW2: for about 23,000 of 30,000 rows, if the cut began during the resumed send. `e7c7479` does that too.

**Cause.** The fix of AW1 omitted `Serafin-Tried-Other-Site` only if the attempt's error was `key_in_doubt`. Here it was the callback's error, or `peer_unreachable`.

**What failed (TY2).** `4e3df23` omitted the header after any definite errors. That reduced TW2 to the 384 to 864 rows of [TW3](cut-drops-denial-reply.md).
But `not_applied` describes only the attempt. A site that had lost its quorum or was fenced still held rows from another process, and the other site created them again: 50,000 rows made up to 65,808 envelopes.

**Fix.** After `single_site` receipts or a callback's error, the client omits the header only if the site has answered `key_in_doubt` for every missing row, and so lacks them.
That fixes TW1 and TY2, and their scripts pass, as do those of AW1 and AW3.

**Fix of TW2.** After other definite errors, the client first repeats the missing rows at the same site, which looks each one up. Once that site has answered `key_in_doubt` for all of them, in any number of attempts,
the header is omitted. It stays after an attempt with an unknown outcome, and if the site stops answering.

**Tests.** `TestOnlyRowsThatASiteMayHoldBlockTheOtherSite`; two of its cases fail on `4e3df23`. `TestCutDuringAResumedBulkSendDoesNotBlockTheOtherSite` fails without the fix of TW2.

**Cost.** One set of row indexes per site, and one more attempt before the send changes site.
