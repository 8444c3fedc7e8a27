# N20: `cursor=now` at a lagging site delivered old steps

**Found by** an independent tester of the API, a model.

**How it showed.** A cursor from a site that was cut off later delivered all 500 steps that the other site had acknowledged before it.

**Cause.** The end of the mirror was taken for the end of the other site's log.

**Fix.** `now` needs the other site's lease, or the declaration that it is destroyed. Otherwise it gets 503.

**Tests.** `TestFeedEndIsRefusedWhileThePeerMayHaveOtherSteps` fails without the fix. `TestCursorNowWorksOnceTheOtherSiteIsDeclaredDestroyed` covers the exception. The scripts of both testers who found it pass.

**Cost.** `now` is unavailable for a whole outage of the other site, and while a shard is recovering. Stored cursors and reads from the start still work.

**Rejected.** Accepting a takeover as proof: a site that is cut from its peer and the witness still accepts envelopes. A time in the cursor: a clock error would skip steps.
