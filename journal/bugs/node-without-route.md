# K31: one machine loses only its route to the other site

**Found by** earlier fault runs.

**How it showed.** Actions of the shards that this node led waited for the whole fault.

**Cause.** The node answered its own site, so it stayed leader, and could neither confirm nor forward a step.

**Fix.** The node asks its neighbors to ping the other site. If they succeed it declares itself degraded and hands over its leadership. If only one pair of
nodes lacks a route, a follower relays the calls. [degraded-nodes.md](../degraded-nodes.md) has the design, the measurements and the failed attempts.

**Tests.** `TestDegradedNodeHandsOverAndReturns` and `TestSigningContinuesWithoutRouteBetweenTwoLeaders`.

**Cost.** A relayed call takes one more round trip, and a degraded node fails `/readyz`.

**Rerun.** Both tests passed when this entry was written; nothing had to change.
