# K44, X14: `token revoke` succeeded without a site, and a proxy could read the seal key

**Found by** a model that read the code and the docs. Both are reproduced by the tests below.

**Cause.** A majority of one site counted as success, although the other site can start and serve alone. `retire-token-keys` did the same. A new seal key was signed but not encrypted, so it
was readable wherever TLS ended.

**Fix.** Both commands still apply the change wherever they can, but exit with 1 until a majority of each site has stored it. The seal key is sent as a JWE for each node's
certificate, which the command first verifies against the cluster's authority.

**Tests.** `TestRevocationFailsUntilBothSitesHaveIt` and `TestProxyCannotReadSealKey` fail without the fix. `TestTokenRevocationAndRotation` expected the old success, and now expects the error.

**Cost.** The two commands exit with 1 for as long as a site is down or destroyed. A seal key can be rotated only once all nodes are upgraded.
As before, a minority of a site that is paused or cut off gets the change only when it reaches another node; the command names those nodes.
