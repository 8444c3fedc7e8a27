# K43, second half: a decommissioned node's certificate works where its removal is unknown

**Found by** a model that read the docs. Reproduced at a fenced site, and at a site behind a cut link. **Partly open.**

**Cause.** Certificates last ten years, so only the roster says that a node was removed. A fence blocked the exchange of rosters for as long as it lasted.

**Fix.** Rosters pass a fence. `rotate-seal-key` sends no key while the nodes disagree about the members, so none passes a new key to a removed node; that check has no test of its own.

**Test.** `TestFencedSiteRefusesRemovedNode` fails without the fix.

**Open.** A process that was down or cut off during the removal accepts the certificate until it reaches one that knows. `TestSiteThatMissedRemovalRefusesRemovedNode` shows this, and is expected to fail.

**Revoked tokens.** From cluster version 6, a node that has missed a revocation learns of it in the [freshness round](../freshness-rounds.md) before each request ([GS9](resumed-node-accepts-revoked-token.md)). The command already failed without a majority of each site.
A whole site that is cut off still accepts the token, because it must accept creates. Calls between processes pass no round, so the removed certificate is unchanged.

**Why no fix is possible within the promises.** Take a cut between the sites, after which only a4 reaches b1. In one run a4 is a member, and in the other site a has removed it during the cut.
Site b receives the same messages in both, so b1 answers alike. That leaves two designs:

- The removal waits for every process. Member commands must work with the other site down, and two dead machines would each block the other's removal.
- b1 refuses a4 in both runs, unless a majority of site a has recently vouched for it. A site without a majority must be able to ask the other for its rosters, coverage and
  declaration, or it is never rebuilt. Such a lease would also leave a removed node accepted until it ends.

Neither was built. Neither would take the seal key from the removed machine, so it must be erased in any case.

**Check by a model that did not write this argument.** It holds for a site that reaches neither the other site nor the witness, for the certificate and for a revoked token, whose command fails in that case.
It does not cover one process that was paused or down while its own site learned of the removal. That process accepts the certificate until the next exchange of rosters, which others start within about 1 s of finding it up.
A round before each accepted connection would close that, but a round needs such connections itself, so a starting site would wait forever. It was not built.

**What was fixed.** The command said "removed" and was silent about those processes. It now has every process confirm the roster, and names those that do not
(`GET /v1/admin/nodes/{name}/removal`). `TestDecommissionNamesProcessesThatMissedRemoval` fails without that. It costs up to 3 s while a process is silent.
