# HU1: a merge sent an envelope's whole chain across the link to restore one step

**Found by** an independent tester of the records and the witness, a model.

**How it showed.** A quarantined replica had one more step of a 30 MB envelope whose home was the other site. At 20 Mbit/s the shard answered 503 for up to a minute, and forwarded requests timed out afterwards. Nothing was lost.

**Cause.** The request had the chain from version 1. It timed out after 3 s and was sent again, while the earlier copies were still queued.

**Fix.** From cluster version 4, the forwarding leader omits the steps that its own chain has. The home's leader adds them from its chain and validates the whole, or asks for all steps if its hash differs.
What is restored has not changed. [HV2](merge-command-has-whole-chain.md) shortened the Raft command later. In the tester's script the last failure comes 3 s after the seeding, instead of over 100 s.

**Tests.** `TestForwardedMergeOmitsTheCommonSteps`, `TestForwardedForkOmitsTheCommonSteps`, `TestForwardedMergeSendsAllStepsIfTheHomeLacksTheOmittedOnes` and `TestForwardedMergeOmitsNoStepBeforeClusterVersion4`.

**The missing steps** still crossed in one message, so the stall remained if they alone took over 3 s. From cluster version 6 the forwarding leader sends them in pieces of 256 KiB, one at a time.
Each piece names the chain's last version, so between two the envelope is a partial chain: it answers 503, and no action takes a version. A request that times out is continued from the mirror's version. A restore from a backup takes the same path.
The tests are `TestForwardedMergeSendsManyMissingStepsInPieces`, `TestEnvelopeIsPartialBetweenTwoPiecesOfAForwardedMerge` and `TestForwardedMergeEndsIfTheHomeHasAnotherStepThanAPiece`.

A fork's branch is not split, because an operator could choose a prefix of it. Nor is a chain whose create has no receipt, because a repeat of its key would leave it partial.

**Cost.** One round trip per piece, and one more if the home lacks the omitted steps.
