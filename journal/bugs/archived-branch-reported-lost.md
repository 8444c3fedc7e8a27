# PS1: the files of a fork's archived branch are reported as lost

**Open. Found by** an independent tester of the fix of [PB9](merge-ignores-archive.md), a model. Release 0.3 has the same symptom.

**Symptom.** An envelope is completed, archived and evicted. Both sites are restored from earlier snapshots, and the envelope gets another step. When the newest disk returns, the merge records the fork.
Both sites then raise `files_lost` and stay `catching_up`, and the branch's files answer 503, although both archives have them.
`fork resolve` to the archived branch makes them readable. After a resolution to the other branch, only an upload of the files or `accept-lost-files` ends the state.

**Cause.** `planChain` counts a bundle's files as present for a fork as for an extension. The drain adopts a bundle only for the envelope's current terminal chain, so the files of another branch get no locator.

**Rejected.** To count a bundle only for an extension brings back PB9 for forks: the acknowledged branch stays in the quarantine, the status says that neither site has its files, and the operator cannot choose it.

**Fix left to try.** Before it records such a fork, the merge copies the branch's files from the bundle to the hot tier.

**Test.** `TestForkWithAnArchivedBranchReportsNoLostFile` is marked as expected to fail.
