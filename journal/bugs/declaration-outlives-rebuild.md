# RE9: a deferred declaration could outlive the rebuild of the site

**Found by** an independent tester of recovery, a model, by reading the code. It was not reproduced on processes.

**Cause.** A node kept `declare-destroyed` until a shard of the other site called it, or its verdict "gone" ended. A node that was paused or not admitted during the rebuild
saw neither. As a leader it would repeat the declaration in a later cut.

**Fix.** A kept declaration applies for 4 s. The node renews it while a majority of its site answers that the other site has been silent since, and drops it
once any node has heard that site. The nodes exchange durations, so no clocks are compared.

**Cost.** While a site is declared destroyed, each node calls each other node of its site once per second.

**What remains.** The times are kept in memory. A node that was paused through the rebuild, the start of the next cut, and a restart of every node that then answers it, still renews.

**Test.** `TestDeclarationLastsOnlyWhileNoNodeHasHeardThePeer`, on real transports but not on processes.

**What failed.** The first fix dropped the declaration if the other site was not gone 10 s after the node's admission. A cut within those 10 s kept it, and so did a pause.
