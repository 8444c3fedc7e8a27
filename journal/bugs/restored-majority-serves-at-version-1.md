# HX2: two restored machines formed a majority at cluster version 1, and their state outlasted the objection

**Found by** an independent tester of the records, a model, on `e3fa373`.

**How it showed.** Site a was upgraded from `05315de` first and completed 24 envelopes alone. Then a1 and a2 were restored, and started while the intact a3 was paused.
The witness and site b were upgraded by then, so the return of a3 completed the upgrade. In 1 of 10 runs, 24 of 24 reads went backwards and all 24 envelopes were sealed again; the only finding was `under_replicated`.
It did not show in 2 runs with a3 killed, 2 with the witness upgraded first, or 2 with a3 present.

The tester's script was lost. On `831c0a4` its description gave no wrong answer in 24 runs. With further pauses, so that a3 objected to a1 well before a2, 1 of 8 runs gave second seals and that one finding.

**Cause.** Version 1 admitted a1 and a2 although the only node with their counters was silent. They committed a second history, which the restart at the objection does not reliably undo:

- In the failing run, the version rose between the two objections. a2 had skipped the verification and counted as verified, so the restart of a1 was no cold start, and its disk became `current`.
  Then a1 did the same for a2. Without a cold start, no log is compared with that of a3.
- With 480 creates during the pause, replicas diverged at the return of a3. Envelopes were sealed again after `site recover` (2 of 2 runs).

Neither case needs an unaided rebuild, so extending the guard of [HX1](old-copies-close-the-grant-at-version-1.md) past version 1 would not help.

**Fix.** At version 1, a node whose anchor file may be restored is not admitted before the followers at its own site have replied, unless another node of the site is admitted or `site recover` runs.
A final counter is no exemption, because a copy that was taken after a graceful stop has one too. The schedule with further pauses passed 8 of 8 runs, and served every step after `site recover`.

**Tests.** `TestTwoMachinesRestoredDuringTheUpgradeSealNothingTwice` also reads and signs before a3 returns, so it needs no race: it failed 3 of 3 runs without the fix.
`TestSilentSiteFollowersAreAwaitedOnlyIfTheAnchorMayBeRestored` covers the exemption of an intact anchor. `TestUpgradeFinishesWithADeadNodeAtEachSite` now requires the wait, and ends it with recovery requests.
An independent reviewer, a model, found its assertions and limits intact, but it no longer shows that the survivors serve without an operator.

**Cost.** At version 1, a site whose nodes all stop answers 503 while one stays down, if the others have rebooted or last ran `05315de`. That includes an upgrade by a full stop with a dead node.
`site recover` admits the nodes, but can still fail after 30 s with the advice to finish the upgrade. After a restore as above, the shards can answer 503 until the upgrade is finished and `site recover` runs.
That reported `steps_lost`, although no step was lost. `witness_recovering` lasted as long as the 503, 45 s in those runs, and ended with the command.

**Limit.** From the code, and not run: one admitted node that lacks the counters ends the wait, such as one that runs `05315de` or was down during the lost run. So does `site recover`.
A silent witness or peer site causes no wait. In those cases the restored nodes still serve until the objection, and can still verify each other after the rise.
The fix of [TS1 and TS2](old-copies-vote-at-version-1.md) has since narrowed this limit.

**What failed.** A first version of the changed test admitted site b only after site a had accepted a create. The decommission then stalled in 3 of 6 runs, with `node_down` as the only finding.
That is a separate bug, [EX1](new-node-counts-as-a-lost-store.md): on `831c0a4`, starting site b after that create stalled it in 2 of 4 runs.
