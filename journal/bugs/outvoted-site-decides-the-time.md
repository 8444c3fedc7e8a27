# GL1: one site's wrong time server expired envelopes and ended retention

**Found by** an independent tester that followed the leads of others, a model.

**Symptom.** Site a's clocks were a day ahead, and correctly outvoted. Then the witness and one node of site b stopped, or site b for 5 s. All 10 open envelopes expired 12 hours early, and 10 retained ones were purged.

**Cause.** Each round took the median of the clocks that answered, and counted the three of a site as independent although they share a time server.

**Fix.** A time is *confirmed* if the wall clocks of two of the three locations show it. Only such a round, or a measured suspension, moves a confirmed time. The steady clocks carry it through all other rounds,
and a restarted node takes it from its neighbors. Each round also bounds the true time. The lower bound is the earliest time of any location that was not outvoted, and is unlimited for a site that has started alone.
The upper bound differs only if the time is unconfirmed, or no wall clock shows it any more. The expiry scan uses the lower bound, and an action or a purge whose deadline lies between the bounds waits.
The script passes with both triggers.

| Rejected on paper | Reason |
| --- | --- |
| No step at all while two locations disagree | A wrong witness and the loss of a site would stop all signing. |
| The earlier time wins | A witness that is a year behind would backdate every step of a site that starts in an outage. |
| Take the median of the neighbors' confirmed times in each round | Each adoption loses the latency of a reply, so the time would drift backwards in a long outage. A node keeps its own within the tolerance. |
| Tokens expire by the upper bound | An isolated site with a wrong time server would refuse every create. |

**Cost.** A site that starts without the other site and the witness expires nothing until one of them answers, and late actions get 503 instead of 409.
An isolated site no longer follows its own wall clocks when they are set forward, so after a suspension that stopped all its clocks its steps stay backdated until it hears another location.
Actions past `expires_at` by the wall clocks wait meanwhile. A reply to a clock query has 8 more bytes, which release 0.3 ignores.

**Tests.** `TestOutvotedSiteStaysOutvoted`, `TestSiteWhoseClocksAreSetInAnOutageKeepsTheConfirmedTime`, `TestSiteThatStartsAloneDisputesItsTimeUntilAnotherLocationConfirmsIt`,
`TestOnlyAWitnessThatWasNotOutvotedDisputesTheTime`, `TestDisputedExpiryNeitherExpiresNorAcceptsAnAction`, `TestDisputedEndOfRetentionAllowsNoPurge`.
