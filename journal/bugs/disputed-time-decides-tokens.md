# JH6: tokens and links were judged by a disputed time

**Found by** an independent tester of histories, a model.

**How it showed.** Site b is down, and site a restarts with clocks that are a day wrong, while the witness has the right time. A day behind, an expired token signed. A day ahead, a valid token got 401,
and a link for 2 s lasted for a day. The status had no finding about the time.

**Cause.** Steps and purges used the bounds of a dispute, but tokens and links used the agreed time alone.

**Fix.** A token or link that expires between the two times gets 503, and one outside them its usual answer. A new link counts from the earlier time. The status reports the dispute as `clock_wrong`.
A site that has started in isolation has no other time, and uses its own.

**Tests.** `TestDeadlineInsideADisputeIsNeitherPassedNorValid` and `TestTokenWhoseExpiryIsDisputedGetsNoFinalAnswer`. The tester's script passes in both directions.

**What failed.** The first version gave 503 for an expired token just after a suspension, while the site's other clocks were still behind. A measured suspension now explains those.

**Cost.** During a dispute, short-lived tokens and new links get 503.

## JP5: one wrong clock refused every new link

**Found by** an independent tester of this fix, a model. While site b was lost, a witness that was 1 h behind made every new link answer 503, although site a had a confirmed time. So did the leftover mark of a start
in isolation, with no wrong clock. With a witness that was 400 days ahead and a restart of site a, the status answered 503 too.

**Cause.** The fix used the bounds for expiries, which one location can widen against a confirmed time.

**Fix.** Only an unconfirmed time is disputed for tokens and links, and an operator can read the status and the metrics during a dispute. `TestOneLocationDisputesNoDeadlineOfAConfirmedTime` and
`TestTokenWhoseExpiryIsDisputedGetsNoFinalAnswer` fail without that. In the last case tenants still get 503 until a clock is set, because a site that is 400 days behind has the same readings.
