# JC1: a node without a quorum gave a final 401 for a key that it had missed

**Found by** a model, by reading, after the [freshness rounds](../freshness-rounds.md) were added.

**How it showed.** In a test of the API, a node whose round fails answered 401 to a token or link of a key that it lacks. Clients do not repeat that, although the rest of the site accepts the token.

**Cause.** The node reported the failed round only for a token that it accepted.

**Fix.** After a failed round, a token of an unknown key gets 503 `no_quorum`, also on the routes that need no quorum. So does any refused link, because a link does not name its key. A malformed, expired or revoked token still gets 401.

**Test.** `TestNodeWithoutAQuorumGivesNoFinalAnswerForAKeyThatItMayHaveMissed`.

**Cost.** At a site without a quorum, the token of another cluster gets 503 too.
