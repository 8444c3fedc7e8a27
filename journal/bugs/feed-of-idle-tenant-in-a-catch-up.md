# PT3: the feed of an idle tenant did not end during a catch-up

**Found by** an independent tester of the fixes, a model. The fix of [PP3](feed-end-in-a-catch-up.md) caused it.

**Symptom.** At a returning site, `serafin feed` of a tenant without envelopes got empty pages with `has_more: true` for about 50 s.

**Cause.** A page compared the mirror with the highest express copy of any tenant.

**Fix.** The leader keeps the highest position of each tenant's copies in memory. No stored format has changed.

**Test.** `TestFeedHasMoreOnlyForTheTenantOfAnExpressCopy` fails without the fix.

**Cost.** A leader that is elected during a catch-up reads its shard's stored copies once, which was not timed.

**Rejected on paper.** The index of copies by envelope: it loses an envelope when the mirror passes the first of its copies.
