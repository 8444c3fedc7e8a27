# OU6: a destroyed site that was rebuilt on two of three nodes stayed in doubt

**Found by** an independent tester of the operator's tools, a model.

**How it showed.** After `declare-destroyed` and a rebuild without a3, the state was `in_sync`, but every shard stayed `shard_in_doubt` and lists were incomplete.
`site recover` ended that, with a false report of possible loss.

**Cause.** A group that is seeded while a voter is down assumes that this node's old disk may hold envelopes that were created in isolation. The declaration had already given up that disk.

**Fix.** From cluster version 4, a bootstrap that rests on the declaration marks each shard's first generation in the site map. Such a group does not wait for a voter that is down.
The mark does not count for a later generation, or after a cold start, when the group may be an old copy.

The other site's own record of the declaration would not do: the first request for a seed clears it, so a second attempt would lack it.

**Tests.** `TestDeclaredSiteThatIsRebuiltWithoutANodeDoubtsNoEnvelope`, on processes, and `TestOnlyTheFirstGenerationFollowsADeclaration`.

**Cost.** One field in the site map. Below version 4, or if one of the two nodes restarts before a shard is seeded, that shard can still wait for the third node or `site recover`.
A site with such a doubt still reports `in_sync`, beside `shard_in_doubt`: the sites owe each other nothing that they know of.
