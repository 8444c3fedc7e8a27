# TS1, TS2: at cluster version 1, restored machines voted before a silent observer could object

**Found by** an independent tester of recovery and upgrades, a model, on `831c0a4`.

**How it showed.** Site a was upgraded from `05315de`, and completed 24 envelopes alone.

- TS1: a1 and a2 were restored whole, and a3 was paused for 6 s. After the objection all reads answered 503, until site b took over. Then 24 of 24 reads went backwards, and all 24 envelopes were sealed again.
- TS2: a2 was down during the steps, and only a1 was restored. Both started 6 s before a3. 24 of 24 reads lacked the steps, also after the upgrade, and no loss was reported.

**Cause.** Version 1 verifies no replica, and the admission did not wait for a silent observer. An objection cannot undo what the old copies have committed by then.
In TS1 that was a Resync, which closed the grant that barred the takeover. In TS2 it was a later term on a2, which overwrote the log of a3.

**Fix.** The [wait of HX2](restored-majority-serves-at-version-1.md) ends the trigger of TS1, but not its kind. With that alone, TS2 still failed, and so did a restore of the whole site while the witness was paused
(a takeover and unreported loss) or while site b was down (old reads), in one run each. Now a node whose anchor file may be restored also waits for the witness and the other site.
An admitted majority of its own site ends the wait. One admitted node suffices only for a disk that no upgraded program has written. A node counts only after its reply to the counters.

Beside a dead node no disk is ever checked, so every restart would look like a restore. An admitted node therefore writes a provisional stamp to its anchor file, which skips this wait and proves nothing else.
Earlier releases read it as an invalid stamp. The rules for finality, grants and takeovers are unchanged, so the model is too.

**Tests.** `TestSiteRestoredDuringTheUpgradeWaitsForTheWitness` and `TestMachineRestoredDuringTheUpgradeFormsNoMajorityWithALaggingNode` each had a read that went backwards on `04b837a`.
`TestSiteWithADeadNodeReturnsUnaidedDuringTheUpgrade` and `TestProvisionalStampOutlastsRestartsButNoRestore` cover the stamp. All three process tests fail with the wait of HX2 alone.
The setup of `TestMachinesRestoredFromBeforeTheUpgradeSealNothingTwice` upgrades without a witness, so it now requests a recovery. Its assertions are unchanged.

**Cost.** At version 1, a node that has rebooted waits while a node of its site, the witness or the other site is silent, unless most of its site is admitted.
So does a site that is upgraded by a full stop. `site recover` ends the wait, but gets 404 until the site's running nodes are all upgraded.

**Rejected on paper.** Barring the takeover afterwards needs the witness or site b, which may run `05315de`. Waiting for every node of the other site would let one dead node block the return from a power loss.

**Limit, part of U3.** A copy from before the upgrade still votes beside one admitted node that missed the lost steps, while the third is silent. That start looks like the upgrade of a node beside a dead one.
`TestCopyFromBeforeTheUpgradeFormsNoMajorityWithALaggingNode` shows it, and is marked as expected to fail. Old copies also vote under `site recover`, and on the program `05315de`.
