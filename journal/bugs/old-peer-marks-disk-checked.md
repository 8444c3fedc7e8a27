# TK4: the empty answers of `05315de` marked a restored disk as checked

**Found by** an independent tester of recovery and upgrades, a model.

**How it showed.** The witness and site a were upgraded, and site b ran `05315de`. Site a completed 24 envelopes alone, and its machines were restored. The witness was paused for the first 6 s of their start.
Even 10 s after its return, 24 of 24 reads went backwards, and all 24 envelopes were sealed again.

**Cause.** A party that had never received a counter of the disk counted as having compared it, although the silent witness had the counters. At cluster version 1 that marks the disk as checked, and a checked disk ignores later objections.

**Fix.** An answer without counters counts only if the other party has replied, or has never known the disk. That holds for the other site and for the witness.
The answer of a peer that runs `05315de` always needs a reply from the witness, because a copy from before the upgrade does not record who knows the disk.

**Test.** `TestPartyWithoutCountersDoesNotReplaceASilentOne`. In the tester's script the verdict is now `unknown`, then `behind`, and 24 of 24 reads answer 503.

**Cost.** A disk that only one party knows stays `unknown` while that party is silent.

**Limit.** At version 1 a node still serves while its verdict is `unknown`, as in [TH1](behind-disk-serves-at-version-1.md).
A copy from before the upgrade was still marked as checked if the witness was silent, and the whole other site was upgraded only after the lost runs. That is [TP1](upgraded-peer-marks-disk-checked.md).
