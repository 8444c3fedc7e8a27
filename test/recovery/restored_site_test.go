package recovery

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/base/ids"
)

const restoredEnvelopeCount = 8

func (f *fixture) createEnvelopesAtBothSites() []string {
	return slices.Concat(f.createEnvelopes("a", restoredEnvelopeCount), f.createEnvelopes("b", restoredEnvelopeCount))
}

func (f *fixture) injectFaultOnEach(action string, targets []string) {
	for _, target := range targets {
		f.InjectFaults(action + " " + target)
	}
}

// requireTakeover kills lostSite, and requires that survivingSite completes new envelopes of lostSite.
func (f *fixture) requireTakeover(lostSite, survivingSite string) {
	f.t.Helper()
	envelopeIDs := f.createEnvelopes(lostSite, 4*restoredEnvelopeCount)
	f.InjectFaults("kill " + lostSite)
	f.signEnvelopes(survivingSite, envelopeIDs, signerIDs...)
}

func TestRestoredMajorityRecoversFromTheOtherSite(t *testing.T) {
	t.Parallel()
	outages := map[string]struct{ start, end []string }{
		"up":   {},
		"down": {[]string{"kill b"}, []string{"start b"}},
		"cut":  {[]string{"cut a b"}, []string{"heal"}},
	}
	for restoredName, restoredNodes := range map[string][]string{"two": {"a1", "a2"}, "three": {"a1", "a2", "a3"}} {
		for outageName, outage := range outages {
			t.Run(restoredName+"/"+outageName, func(t *testing.T) {
				f := startFixture(t)
				envelopeIDs := f.createEnvelopesAtBothSites()
				f.injectFaultOnEach("snapshot", restoredNodes)
				f.signEnvelopes("a", envelopeIDs, signerIDs...)
				envelopeIDs = append(envelopeIDs, f.createEnvelopes("a", restoredEnvelopeCount)...)
				f.InjectFaults("kill a")
				f.injectFaultOnEach("rollback", restoredNodes)
				f.InjectFaults(outage.start...)
				f.InjectFaults("start a")
				f.probeEnvelopes(2*time.Second, envelopeIDs, "a", "b")
				// During an outage these entries reuse positions that site b has mirrored.
				f.signEnvelopes("a", f.createEnvelopes("a", 4*restoredEnvelopeCount), signerIDs...)
				f.probeEnvelopes(time.Second, envelopeIDs, "a")
				f.InjectFaults(outage.end...)
				f.probeEnvelopes(time.Second, envelopeIDs, "a", "b")
				f.requireRecovery()
				f.requireTakeover("a", "b")
			})
		}
	}
}

func TestSitesRestoredFromDifferentTimesConverge(t *testing.T) {
	t.Parallel()
	for olderSite, newerSite := range map[string]string{"a": "b", "b": "a"} {
		t.Run(olderSite, func(t *testing.T) {
			f := startFixture(t)
			envelopeIDs := f.createEnvelopesAtBothSites()
			f.InjectFaults("snapshot " + olderSite)
			f.signEnvelopes(olderSite, envelopeIDs, signerIDs...)
			f.WaitUntilHealthy()
			f.InjectFaults("snapshot "+newerSite, "kill a", "kill b", "rollback a", "rollback b", "start "+olderSite)
			f.probeEnvelopes(2*time.Second, envelopeIDs, olderSite)
			f.InjectFaults("start " + newerSite)
			f.probeEnvelopes(time.Second, envelopeIDs, "a", "b")
			f.requireCommand("site", "recover", olderSite, "--confirm-data-loss")
			f.requireCommand("site", "recover", newerSite, "--confirm-data-loss")
			f.requireRecovery()
			f.requireTakeover(newerSite, olderSite)
		})
	}
}

// The intact node may lack entries that the two others committed, and no copy at site b can show that.
func TestRestoredMajorityWithOpenGrantWaitsForTheOperator(t *testing.T) {
	f := startFixture(t)
	envelopeIDs := f.createEnvelopesAtBothSites()
	f.InjectFaults("snapshot a1", "snapshot a2", "kill b")
	f.signEnvelopes("a", envelopeIDs, signerIDs...)
	f.WaitUntilRepaired("a")
	f.InjectFaults("stop a", "rollback a1", "rollback a2", "start a", "start b")
	f.RequireUnavailable("a", envelopeIDs...)
	f.probeEnvelopes(time.Second, envelopeIDs, "a", "b")
	f.requireCommand("site", "recover", "a", "--confirm-data-loss")
	f.requireRecovery()
	f.requireTakeover("a", "b")
}

func TestForgottenGrantIsReportedAndBlocksNoLaterTakeover(t *testing.T) {
	f := startFixture(t)
	envelopeIDs := f.createEnvelopesAtBothSites()
	f.InjectFaults("snapshot a", "kill b")
	f.signEnvelopes("a", envelopeIDs, signerIDs...)
	f.InjectFaults("rollback a", "start a", "start b")
	f.RequireUnavailable("a", envelopeIDs...)
	f.RequireUnavailable("b", envelopeIDs...)
	f.requireCommand("site", "recover", "a", "--confirm-data-loss")
	f.WaitUntilHealthy()
	status, _ := f.runCommand("status")
	require.Contains(t, status, "steps_lost")
	f.requireTakeover("a", "b")
}

func TestSurvivorRestartsWithoutTheOtherSite(t *testing.T) {
	f := startFixture(t)
	envelopeIDs := f.createEnvelopesAtBothSites()
	f.InjectFaults("kill b")
	f.signEnvelopes("a", envelopeIDs, signerIDs[0])
	f.InjectFaults("kill a", "start a")
	f.signEnvelopes("a", envelopeIDs, signerIDs[1])
	f.requireServed("a")
}

// The cuts hide the stop of site a, as in a power loss, so its counters cannot show that it created nothing in isolation.
func TestDeadNodeAfterSilentStopLeavesOnlyUnknownIDsInDoubt(t *testing.T) {
	f := startFixture(t)
	envelopeIDs := f.createEnvelopesAtBothSites()
	f.InjectFaults("pause a", "cut a b", "cut a witness")
	f.WaitForState("b", client.StateAlone)
	f.signEnvelopes("b", envelopeIDs, signerIDs[0])
	f.InjectFaults("kill a", "heal", "start a1", "start a2")
	f.WaitForState("a", client.StateInSync)
	f.signEnvelopes("a", envelopeIDs, signerIDs[1])
	readUnknownID := f.NewRead(ids.EnvelopeKey{}.WithOrigin(ids.SiteA).GetID().String())
	for _, site := range []string{"a1", "b"} {
		require.Equal(t, http.StatusServiceUnavailable, f.SendOnce(site, readUnknownID).Status)
	}
	f.InjectFaults("start a3")
	require.Equal(t, http.StatusNotFound, f.WaitForAnswer("b", readUnknownID).Status)
	f.requireRecovery()
}

func TestLastSiteRecoversAfterTheOtherIsDestroyed(t *testing.T) {
	t.Parallel()
	for _, diskFault := range []string{"rollback", "wipe"} {
		for order, isDeclaredFirst := range map[string]bool{"declaration first": true, "recovery first": false} {
			t.Run(diskFault+"/"+order, func(t *testing.T) {
				f := startFixture(t)
				envelopeIDs := f.createEnvelopesAtBothSites()
				f.InjectFaults("snapshot a1", "snapshot a2", "wipe b")
				f.signEnvelopes("a", envelopeIDs, signerIDs[0])
				f.WaitUntilRepaired("a")
				f.InjectFaults("stop a", diskFault+" a1", diskFault+" a2", "start a")
				f.RequireUnavailable("a", envelopeIDs...)
				recoverSite := func() error { _, err := f.runCommand("site", "recover", "a", "--confirm-data-loss"); return err }
				if !isDeclaredFirst {
					results := make(chan error)
					go func(run func() error) { results <- run() }(recoverSite)
					f.RequireUnavailable("a", envelopeIDs...)
					recoverSite = func() error { return <-results }
				}
				f.requireCommand("site", "declare-destroyed", "b", "--confirm-data-loss")
				require.NoError(t, recoverSite())
				f.signEnvelopes("a", envelopeIDs, signerIDs[1])
				f.InjectFaults("start b")
				f.requireRecovery()
				f.requireTakeover("a", "b")
			})
		}
	}
}
