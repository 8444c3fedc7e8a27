# JL4: `site fence` handed all traffic to a site whose shards lack a quorum

**Found by** a model, by reading the fix of [GO7](drain-to-site-without-quorum.md). Shown in virtual time.

**Symptom.** With two of five nodes down at site b, `site fence a` succeeded. No site then served the shards without a quorum, and site b could not fence itself in favor of the healthy site.

**Cause.** The other site's consent meant only that it was not fenced.

**Fix.** The command has the precondition of a drain: it is refused while the other site has a shard without a leader, an empty or halted one, or a file group without a write quorum.

**Test.** `TestFenceIsRefusedWhileTheOtherSiteLacksQuorums` fails without the fix.

**Cost.** One query of the other site. To take a site out beside such a peer, an operator must stop its nodes.

## JP4: a site map without a quorum

An independent tester of the fix, a model, killed the nodes of the site map's group instead. That site could not consent, so the command asked only the witness, and ignored the summary that it had fetched. The summary now decides in both cases, and the test has both.

The tester then showed the same in a link cut, where no summary arrives. The witness must now hear all nodes of the other site but one, instead of half. `TestFenceInALinkCutNeedsAllButOneNodeOfTheOtherSite` fails without that.
So in a cut, two dead nodes refuse the command even where their groups have been replaced.
