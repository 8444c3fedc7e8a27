# A site adopted rows that it had forwarded (N14)

**Found by** independent testers of the clients and of request histories, both models.

**How it showed.** A stall of 0.8 s, or a cut during one repeat, duplicated thousands of rows.

**Cause.** When the peer became absent, `adoptCreate` created the rows that the peer might already have appended.

**Fix.** Adoption is gone. Such a key is [in doubt](../../docs/protocol.md#denials), and answers 503 until the peer answers, is taken over or is declared destroyed.
The site commits that doubt, so a later repeat without any header waits too.

**Tests.** `TestRepeatAtTheOtherSiteWaitsInACut`. Each fails without the fix. `TestStallMakesNoDuplicates` covers the stall, but passed its one run on the old server, since the window is narrow.

**Rerun.** `bulk_stall_duplicates.py` passes all 12 rounds. `bulk_repeat_duplicates_rows.py` passes: 833 of 10,000 rows had an envelope after its one repeat, and none had two.

**Cost.** In a link cut, a bulk send can be finished only at the site where it began, and the rows that were being denied at the cut only after it.
