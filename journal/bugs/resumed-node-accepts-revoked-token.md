# GS9: a resumed node carried out the purges of a revoked token

**Found by** an independent tester of custody, a model.

**Symptom.** One node was paused during a successful revocation. Purges with the token waited in its socket, and 18 of 18 got 204 when it resumed.

**Cause.** A token was checked against the node's own keys. Changes were pushed, and only a restart made a node fetch them.

**Fix.** From cluster version 6, a [freshness round](../freshness-rounds.md) precedes the check of each token and link. It compares the digest of the key changes with a quorum, and merges on a difference.

**Cost.** That of the round. Below version 6 the bug remains. The status and the recovery commands go on without a quorum, so an isolated node accepts a revoked token for them.

**Tests.** `TestNodesThatMissedACommandDoNotContradictIt/revocation` and `TestNoRequestContradictsACommandUnderRandomFaults` fail without the round. The tester's script now gets 401 for all 18 purges.
