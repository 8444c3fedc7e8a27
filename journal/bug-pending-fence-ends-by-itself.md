# A pending fence ended without a resume

FE1 (fixed) and FE5 (open). Found by an independent tester of the fence fixes, a model; FE5 while fixing FE1.

**Symptom.** With two replicas of the site map paused, a fence got 503 and its repeat exited 0. When the replicas resumed, the site became active.

**Cause.** The first attempt's proposal committed late and changed `FenceProposal`, which ends a pending fence.

**Fix.** From cluster version 2 a site's own proposal keeps that value. A consent and a change of mode still replace it, which is all that the exclusion of two fences needs.

**Test.** `TestLateProposalDoesNotEndAPendingFence` fails without the fix.

**Rerun.** The tester's script passes (one run).

**Cost.** A second attempt to fence no longer aborts a concurrent first one. The first to commit wins.

**Open (FE5).** The late commit of an earlier resume still ends a pending fence: `TestLateCommitOfAnEarlierResumeDoesNotEndAPendingFence` is expected to fail.
By the code, so does that of a drain or of a consent to the peer's fence. None was shown on real processes. Ignoring a late consent could fence both sites, so the fix needs a design.
