# TS3: `safe-to-stop` refuses the node whose upgrade would end an outage

**Found by** an independent tester of recovery and upgrades, a model, on `831c0a4`.

**How it showed.** Only a3 still ran `05315de`, and the data directories of a1 and a2 were restored. All 48 envelopes answered 503 at both sites, and `safe-to-stop a3` refused (2 of 2 runs).
Restarting a3 on the new program anyway restored everything. `d6e5482` recovers unaided.

**Cause.** Since the fix of [HX1](old-copies-close-the-grant-at-version-1.md), such shards wait for the end of the upgrade. `safe-to-stop` refuses every node of a shard without a quorum.

**State.** Open, and no change of the code was tried. The [upgrade procedure](../../docs/upgrade.md) says to skip the check in this case. The fix of HX1 stays, because a second seal is worse.

**Test.** `TestLastNodeOfAnUpgradeIsSafeToStopBesideTwoOldDisks`, marked as expected to fail.

**End.** With the [minimum version](../minimum-version.md) no shard waits for an upgrade. The test is deleted with the state that it set up.
