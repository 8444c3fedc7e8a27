package simulation

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/records/shard"
)

// retainsForgottenStep reports whether the peer has had an undetected rollback, and this site stores the voided step for its merge.
func (s *site) retainsForgottenStep(voided *shard.StoredStep) bool {
	return s.getPeer().group.disks.isRollbackUndetected &&
		slices.ContainsFunc(s.getView().storage.getPrefix(prefixVoided), func(stored row) bool { return bytes.Contains(stored.value, voided.Step.Hash) })
}

// hasRestoredSteps reports whether this site holds steps, and has appended the last of them to its own log again.
func (s *site) hasRestoredSteps(key ids.EnvelopeKey, steps chain) bool {
	stored := s.getView().envelopes[key].steps
	return stored.hasPrefix(steps) && stored[len(steps)-1].Restoration != nil && getLogPosition(stored[len(steps)-1]).site == s.id
}

// runTakeoverOnOldDisks stops both sites when one has answered a forwarded write whose confirmation is still in
// flight. That site returns first, on disks from before the write, and no counter or comparison shows it.
func (w *world) runTakeoverOnOldDisks() {
	w.profile.faultPhaseDuration, w.profile.triggerRate = 0, 0
	home := w.drawSite()
	restored := home.getPeer()
	home.startSite()
	restored.startSite()
	w.startFeedConsumer()
	w.awaitConvergence()
	w.workload.sendWrite(home, w.workload.newCreate(false))
	w.advanceTime(operationTimeout)
	w.awaitConvergence()

	backup, key := restored.getView().cloneView(), w.listKeys(home, ids.SiteA, ids.SiteB)[0]
	action := w.workload.sendWrite(restored, w.workload.newView(key))
	action.done = func(*shard.Result) {
		w.schedule(time.Microsecond, func() {
			home.stopSite()
			restored.restoreGroup(backup)
			restored.group.disks, restored.loss.isUnnoticed = diskState{isHeardUntilStop: true, isRollbackUndetected: true}, false
		})
	}
	w.waitUntil("takeover", recoveryTimeout, func() string {
		return describeIf(!action.result.GetReceipt().GetIsTwoSite() || !restored.getView().header.Protocol.IsSkipping, "no takeover has followed a two_site receipt")
	})
	home.startSite()
	w.awaitConvergence()
	w.checkEqualRows()
	w.awaitFeed(recoveryTimeout)
}

func TestTakeoverOnOldDisksKeepsTwoSiteStep(t *testing.T) {
	for seed := uint64(1); seed <= 20; seed++ {
		require.NotPanics(t, newWorld(seed, nil).runTakeoverOnOldDisks, "seed %d", seed)
	}
}

func TestTakeoverAfterCrashOfBothSitesSatisfiesAllChecks(t *testing.T) {
	crash := fault{"crash of both sites, of which one returns first", func(s *site, duration time.Duration) {
		s.stopSite()
		s.schedule(duration/20, s.getPeer().stopSite)
		s.group.disks.isHeardUntilStop = true
		s.schedule(duration/10, s.startSite)
		s.schedule(duration, s.getPeer().startSite)
	}}
	restoredCount := 0
	for seed := *firstSeed; seed < *firstSeed+*seedCount/10; seed++ {
		w := newWorld(seed, nil)
		w.profile.faults, w.profile.faultInterval, w.profile.maxFaultDuration = []fault{crash}, 4*time.Second, 6*time.Second
		require.NotPanics(t, w.runScenario, "seed %d", seed)
		restoredCount += w.coverage["skipped step restored"]
	}
	t.Logf("%d skipped steps were restored", restoredCount)
}
