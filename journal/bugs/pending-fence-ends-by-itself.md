# A pending fence ended without a resume

FE1 and FE5. Found by an independent tester of the fence fixes, a model; FE5 while fixing FE1.

## FE1

**Symptom.** With two replicas of the site map paused, a fence got 503 and its repeat exited 0. When the replicas resumed, the site became active.

**Cause.** The first attempt's proposal committed late and changed `FenceProposal`, which ends a pending fence.

**Fix.** From cluster version 2 a site's own proposal keeps that value. A consent and a change of mode still replace it, which is all that the exclusion of two fences needs.

**Test.** `TestLateProposalDoesNotEndAPendingFence` fails without the fix.

**Rerun.** The tester's script passes (one run).

**Cost.** A second attempt to fence no longer aborts a concurrent first one. The first to commit wins.

## FE5

**Symptom.** With a2 and a3 of five nodes paused, a resume got 503, and then `site fence a` exited 0. When the nodes resumed, the site became active.

**Cause.** Any change of `FenceProposal` ended a pending fence, also one that was proposed before it: a resume, a drain, an automatic fence or a consent.

**Fix.** From cluster version 3 the map version orders the two (`internal/sitemap/fence_order.go`). Half of the members store the map on which such a change is
based before it is proposed, and a pending fence is based on the newest map of a majority. An earlier change therefore has at most the next version, which
the fence ignores. A later command first commits an unchanged map ([FE4](command-commits-after-deadline.md)), so it has a higher one. It also receives the
pending fences of those members, so a drain, a consent or an automatic resume at a node that missed the fence is refused. `site recover` keeps a fence for
lost quorums while the leader has a pending one.

Ignoring an earlier consent cannot fence both sites. The peer's proposal precedes that consent, so the consent that the peer gave to the pending fence has deleted it.
That is an argument; the model does not cover fences.

**Rejected designs.** Keeping `FenceProposal` in a resume of an active site passes the first test below, but not the case of a fenced site that is resumed and fenced again.
If a resume ended only the fences that it has seen, a fence that reached one node, which then died, would return with that node.

**Test.** `TestLateCommitOfAnEarlierResumeDoesNotEndAPendingFence`, the tests in `fence_order_test.go`, and `TestResumeThatGot503DoesNotEndALaterFence` on real
processes, which failed 3 of 3 runs without the fixes of FE4 and FE5 and passed 10 of 10 with them.

**Cost.** A change of mode and a consent need half of the site's members besides the site map's quorum, and one more round trip. A pending fence takes up to 1 s longer while a node is silent.

**Not covered.** A fence that is based on exactly half of the members misses a change that only the other half has prepared. It is confirmed only if one of
those returns during the command, without having committed that change. Read, not reproduced.
