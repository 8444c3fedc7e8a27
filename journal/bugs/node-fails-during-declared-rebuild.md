# TL2: a declared site stayed in doubt if a node failed during its rebuild

**Found by** an independent tester of the fix of OU6, a model.

**How it showed.** A site that was declared destroyed started on three empty disks, and lost a3 during the seeding. It reported `in_sync`, but 21 to 37 of 64 shards stayed `shard_in_doubt`, and lists were incomplete. Nothing was lost.

**Cause.** The bootstrap marked the shards as following the declaration only if it needed the declaration to proceed without a node.

**Fix.** A bootstrap with all nodes sets the mark too, if its check of the empty disks finds the declaration for every shard. That needs no further call.
The evidence is that of OU6: no node that answers has a site map, and the confirmed leaders at the other site have the declaration, which gave up all earlier disks.
The mark still does not count for a later generation or after a cold start.

**Tests.** `TestBootstrapWithAllNodesFollowsADeclarationOnlyIfThePeerHasOne`. On processes, the tester's script failed in 1 of 1 runs before the fix and passed in 2 of 2 after it.

**Cost.** The limits of OU6 remain. A bootstrap with all nodes also sets no mark during `site recover`, if every node has a bootstrap marker, or if a leader at the other site does not answer.
A node that fails during that seeding leaves the doubt until it returns or until `site recover`.
