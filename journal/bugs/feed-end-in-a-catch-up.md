# PP3: in a catch-up the feed said `has_more: false` while it lacked `two_site` steps

**Found by** an independent tester of recorded histories, a model.

**Symptom.** For seconds, the returning site's feed seemed to be at its end without steps that had `two_site` receipts.

**Cause.** Such a step arrives as an express copy, and gets its row of the feed only when the mirror reaches it. A page looked only at the rows.

**Fix.** A shard's page has `has_more` while a copy of the reader's tenant is ahead of the mirror and the other site is present. A new copy makes its tenant's long polls read the shard again.

**Test.** `TestFeedHasMoreWhileAnExpressCopyIsAheadOfTheMirror` fails without the fix.

**Cost.** Meanwhile a reader of that tenant without `wait_seconds`, such as `serafin feed`, polls until the mirror has passed the copies.

**Limit.** While the sites are apart, each delivers what it has, with `has_more: false`. So does a site in a catch-up that lacks only `single_site` steps.

**Rejected on paper.** A 503, as for a blocked feed: it would fail every idle reader for the whole catch-up.
