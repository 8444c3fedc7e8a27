# GL4: a failover during a merge showed sealed envelopes as expired

**Found by** an independent tester that followed the leads of others, a model.

**Symptom.** The disk of a destroyed site turned up after `expires_at`, and its site lost the network during the merge. The other site served 2 or 3 of 24 completed envelopes as `expired`, and they forked after the heal.

**Cause and fix.** Those of [GB18](takeover-splits-restored-chain.md). The disk is kept until its steps are final, so the merge completes the partial envelopes by itself.
The script now reads all 24 as `completed`.

**Cost.** The envelopes answer 503 until the site with the disk returns.

**Tests.** `TestTakeoverInsideARestoredChainNeitherExpiresNorSignsIt`, `TestMergeOfAPartialChainStaysPartial`.
