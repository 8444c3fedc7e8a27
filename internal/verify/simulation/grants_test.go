package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/records/crosssite"
)

func (s *site) waitForProtocol(description string, isReached func(*crosssite.State) bool) {
	s.waitUntil(description, recoveryTimeout, func() string {
		protocol := s.getView().header.Protocol
		return describeIf(!isReached(protocol), "site %s has the state %v", s.id, protocol)
	})
}

func TestWitnessThatStartsDuringCutGrantsBothSites(t *testing.T) {
	for name, isWiped := range map[string]bool{"intact disk": false, "empty disk": true} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(t *testing.T, w scriptedWorld) {
				w.witness.restartWitness(time.Hour, false)
				cutLink(w.home, time.Hour)
				for _, s := range w.sites {
					s.waitForProtocol("detach", (*crosssite.State).GetIsDetached)
				}
				w.witness.restartWitness(0, isWiped)
				for _, s := range w.sites {
					s.waitForProtocol("grant", (*crosssite.State).GetHasSoloGrant)
				}
				w.requireReceipt(t, w.home, w.newSign(0))
			})
		})
	}
}

func TestWipedWitnessRefusesSiteThatWasTakenOver(t *testing.T) {
	runScript(t, func(t *testing.T, w scriptedWorld) {
		cutLink(w.home, time.Hour)
		w.home.witnessCutEndTime = w.now + time.Hour
		w.away.waitForProtocol("takeover", (*crosssite.State).GetIsSkipping)
		w.witness.restartWitness(0, true)
		w.home.witnessCutEndTime = 0
		w.waitUntil("both reports", recoveryTimeout, func() string { return describeIf(w.witness.isRecovering(), "the witness lacks a report") })
		require.Nil(t, w.awaitResult(w.workload.sendWrite(w.home, w.newSign(0))).Receipt)
		w.advanceTime(operationTimeout)
		require.False(t, w.home.getView().header.Protocol.HasSoloGrant)
	})
}
