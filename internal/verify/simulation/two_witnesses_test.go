package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/records/crosssite"
)

// Both sites answer the second witness. The leader of away then reaches only the first, which no node has told of the second.
func TestFirstOfTwoLiveWitnessesAllowsNoTakeoverAgainstTheGrantOfTheSecond(t *testing.T) {
	runScript(t, func(t *testing.T, w scriptedWorld) {
		first := w.witness.ledger
		w.witness.restartWitness(0, true)
		w.waitUntil("second witness", recoveryTimeout, func() string { return describeIf(w.witness.isRecovering(), "a site has not answered") })
		w.witness.formerLedgers[w.away.id] = first
		cutLink(w.home, time.Hour)
		w.home.waitForProtocol("grant", (*crosssite.State).GetHasSoloGrant)
		w.advanceTime(2 * operationTimeout)
		require.Zero(t, w.away.getView().header.Protocol.TakeoverPosition)
	})
}

// The group of away that has answered the second witness is lost, and its successor is asked by neither.
func TestFirstOfTwoLiveWitnessesAllowsASeededGroupNoTakeover(t *testing.T) {
	runScript(t, func(t *testing.T, w scriptedWorld) {
		first := w.witness.ledger
		w.witness.restartWitness(0, true)
		w.waitUntil("second witness", recoveryTimeout, func() string { return describeIf(w.witness.isRecovering(), "a site has not answered") })
		w.away.loseGroup(time.Millisecond, false)
		w.advanceTime(operationTimeout)
		w.awaitConvergence()
		w.witness.formerLedgers[w.away.id] = first
		cutLink(w.home, time.Hour)
		w.home.waitForProtocol("grant", (*crosssite.State).GetHasSoloGrant)
		w.advanceTime(2 * operationTimeout)
		require.False(t, w.away.getView().header.Protocol.HasTakeoverGrant, "the first witness has allowed a takeover")
	})
}
