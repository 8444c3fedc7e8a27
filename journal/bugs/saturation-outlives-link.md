# AT5: a link that is cut while saturated stays saturated

**Found by** an independent tester of the API, a model. No release has the bug.

**How it showed.** Uploads filled a link of 20 Mbit/s until it was cut. Clients then repeated actions of 20 KB, which got 503. From 14 to 34 s after the cut, 6 of 10 creates of 10 KB got 429.

**Cause.** The median of the last 40 probes marks a saturated link, and no probe replaces them in a cut. On a saturated link each failed large write keeps its permit for 10 s.

**Fix.** The median is discarded after 2 s without an answered probe. The retained permits are released with it.

**Test.** `TestSaturationEndsWhenLinkIsCut` fails without the fix. The tester's script passes.

**Cost.** A link that answers no probe for 2 s without being cut loses that signal until 20 probes have been answered. Their delay still counts at once.

**Not changed.** While the link is saturated, a large write keeps its permit after any 503, even if it was never appended.
