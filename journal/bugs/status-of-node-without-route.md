# GO5: One node's lost route is reported as a lost site

**Found by** an independent tester of the operator's tools, a model.

**Symptom.** With a1 cut from site b, its report had `site_unreachable`, and with b1 cut too the command showed `link_down`. All receipts were `two_site`.

**Cause.** The report and `explain` called the other site only directly.

**Fix.** A peer node that counts as down is called through the neighbors, with the existing relay, unless the site's verdict is that the peer is gone.

**Tests.** `TestNodeWithoutARouteReportsTheOtherSite`. The tester's script passes.

**Cost.** A neighbor of release 0.3 refuses to relay these methods. A relayed call has 2 s.
