# GL5: a decommission beside two paused nodes left the old group serving

**Found by** an independent tester who followed other testers' leads, a model.

**Symptom.** Two of five nodes were paused past `--replace-after`, and one was decommissioned. When they resumed, up to 15 of 160 reads returned a purged envelope, and up to 16 of 80 lists lacked a hold.

**Cause, fix and cost.** Those of [GK4](replaced-group-serves-purged-envelopes.md). The wait for a quorum is in `commitMap`, so it covers every reason for which a group is replaced.

**Tests.** `TestSeparatedHalfOfASiteServesNoReplacedGroup` replaces the groups through a decommission. In three attempts of the tester's script, all 480 reads got 410, and all 240 lists had the hold.
