# A command that got 503 commits after its deadline

FE4, open; a remainder of N8. Found by an independent tester of the fence fixes, a model.

**Symptom.** A drain sent just as two of three nodes were paused got 503, and applied when they resumed, 3 s after its `Serafin-Deadline`.

**Cause.** The deadline is checked before the proposal. The proposal then waits in the socket or the Raft log of the site map's leader.

**No fix was tried.** An entry in a Raft log cannot expire without a second phase. `docs/api.md` says that such a command can still take effect.

**Test.** `TestProposedCommandDoesNotCommitAfterItsDeadline` is expected to fail, and did in 3 of 3 runs.
