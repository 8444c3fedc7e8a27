# HU1: a merge sent an envelope's whole chain across the link to restore one step

**Found by** an independent tester of the records and the witness, a model.

**How it showed.** A quarantined replica had one more step of a 30 MB envelope whose home was the other site. At 20 Mbit/s the shard answered 503 for up to a minute, and forwarded requests timed out afterwards. Nothing was lost.

**Cause.** The request had the chain from version 1. It timed out after 3 s and was sent again, while the earlier copies were still queued.

**Fix.** From cluster version 4, the forwarding leader omits the steps that its own chain has. The home's leader adds them from its chain and validates the whole, or asks for all steps if its hash differs.
What is restored has not changed. [HV2](merge-command-has-whole-chain.md) shortened the Raft command later. In the tester's script the last failure comes 3 s after the seeding, instead of over 100 s.

**Tests.** `TestForwardedMergeOmitsTheCommonSteps`, `TestForwardedForkOmitsTheCommonSteps`, `TestForwardedMergeSendsAllStepsIfTheHomeLacksTheOmittedOnes` and `TestForwardedMergeOmitsNoStepBeforeClusterVersion4`.

**Open.** The missing steps still cross in one message, so the stall remains if they alone take over 3 s. `TestForwardedMergeSendsManyMissingStepsInPieces` is expected to fail.
Not tried: restoring them in pieces would let another step or source take a version between two pieces, and staging the pieces at the home needs a new transfer.

**Cost.** One more round trip if the home lacks the omitted steps.
