# JL3: half of a site was ready although it could serve no write

**Found by** an independent tester of the fixes of stale nodes, a model.

**Symptom.** With two of four nodes down and the other site lost or cut off, `/readyz` answered 200, and every create got 503. In a link cut, a load balancer kept sending requests to that half instead of the healthy site.

**Cause.** Half of a site with a majority of the site map's group is a quorum, but only a majority of the nodes can find the other site gone. So no shard detaches.

**Fix.** A node fails `/readyz` while exactly half of its site is up, it has lost the other site, and there is no verdict.

**Rejected on paper.** Letting that half give the verdict. It would help only the shards whose quorum is in that half, and make the detector depend on the site map.

**Test.** `TestHalfOfASiteIsNotReadyWithoutTheOtherSite` fails without the fix.

**Cost.** In that state the half also gets no downloads through a load balancer.

## JP8: a half that had taken over

The fix caused this, and an independent tester of it, a model, found it. A site of four took over with three nodes, and then lost another. Its verdict lapsed, so both nodes failed `/readyz` although every shard served.
A node now remembers that its site has agreed since it lost the other site. `TestHalfOfASiteThatHasTakenOverStaysReady` fails without that. A node that restarts in that state still fails `/readyz`.
