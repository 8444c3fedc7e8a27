# HS5: a destroyed site is not rebuilt while its first node lacks the route to the other site

**Found by** an independent tester of the core, a model.

**How it showed.** Site a was wiped and declared destroyed, and a1 could not reach site b. No node was admitted within 40 s. With a1 dead, the site was rebuilt.

**Cause.** Only the lowest node that replied could bootstrap the site, and a bootstrap needs answers from the other site and the witness.

**Fix.** Each node of an empty site reports a rank, and the lowest rank bootstraps. From 5 s after its start, a node that fails and lacks the reply of any such process takes the last rank.
So the nodes try in turn, each with the same checks. A node that reaches every process keeps or regains its rank, so a refusal for another reason stays with the first node.
The ballot is safe whichever node starts it. The ranks apply only if every node reports one, because an earlier release would still wait for the lowest node, and an empty node may not know the cluster version.

**Tests.** `TestEmptySiteIsBootstrappedByTheOnlyNodeWithRoutes` fails without the fix; `TestBootstrapRankAppliesOnlyToEmptySiteOfCurrentRelease`. The tester's script then reached `in_sync`, and failed 0 of 661 requests.

**Cost.** One more round of calls after each failed attempt to bootstrap.
