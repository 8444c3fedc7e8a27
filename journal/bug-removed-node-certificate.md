# K43, second half: a decommissioned node's certificate works where its removal is unknown

**Found by** a model that read the docs. Reproduced at a fenced site, and at a site behind a cut link. **Partly open.**

**Cause.** Certificates last ten years, so only the roster says that a node was removed. A fence blocked the exchange of rosters for as long as it lasted.

**Fix.** Rosters pass a fence. `rotate-seal-key` sends no key while the nodes disagree about the members, so none passes a new key to a removed node; that check has no test of its own.

**Test.** `TestFencedSiteRefusesRemovedNode` fails without the fix.

**Open.** A process that was down or cut off during the removal accepts the certificate until it reaches one that knows. `TestSiteThatMissedRemovalRefusesRemovedNode` shows this, and is expected to fail.
Without a message, that process cannot tell a removed node from a member. The ways out, of which none was built, are a decommission that waits for both sites and the witness,
which would block the replacement of machines during an outage, or certificates that expire unless they are renewed.
