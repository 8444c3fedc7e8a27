package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/test/knownbug"
)

func (w scriptedWorld) newBulkRow() write {
	row := w.workload.newCreateWithoutFiles()
	row.request.IdempotencyKey, row.request.IsBulk = "key", true
	return row
}

// requireOneEnvelope repeats row at both sites, each of which is told that the key may exist at origin.
func (w scriptedWorld) requireOneEnvelope(t *testing.T, row write, origin ids.Site) {
	var keys []ids.EnvelopeKey
	for _, target := range w.sites {
		result := w.awaitResult(w.startCreate(target, row, origin))
		require.NotNil(t, result.Receipt, "the result at site %s after the cut is %v", target.id, result)
		keys = append(keys, result.Receipt.GetEnvelopeKey(row.key))
	}
	require.Equal(t, keys[0], keys[1], "the key has a second envelope")
	_, hasDuplicate := w.sites[ids.SiteA].getView().findDuplicate(keys[0])
	require.False(t, hasDuplicate, "the key has a second envelope")
}

// The row belongs to a bulk send whose row 0 is from the other site, so its key is in doubt.
func TestRowIsAcceptedInACutThatDropsTheDenialReply(t *testing.T) {
	for id := range ids.Site(2) {
		for cutDelay := time.Duration(0); cutDelay < 90*time.Millisecond; cutDelay += 7500 * time.Microsecond {
			t.Run(fmt.Sprint("site ", id, ", cut after ", cutDelay), func(t *testing.T) {
				runScript(t, func(t *testing.T, w scriptedWorld) {
					first, other, row := w.sites[id], w.sites[id.GetPeer()], w.newBulkRow()
					w.startCreate(first, row, other.id)
					w.advanceTime(cutDelay)
					cutLink(first, time.Hour)
					w.advanceTime(2 * operationTimeout)
					atFirst, atOther := w.awaitResult(w.startCreate(first, row, other.id)), w.awaitResult(w.startCreate(other, row, other.id))
					require.True(t, atFirst.Receipt != nil || atOther.Receipt != nil, "site %s answers %v, and the other site %v", id, atFirst, atOther)
					cutLink(first, 0)
					w.awaitConvergence()
					w.requireOneEnvelope(t, row, other.id)
				})
			})
		}
	}
}

// forwardedAppendDelay is a cutDelay at which the receiver has appended a forwarded row that is not yet confirmed.
const forwardedAppendDelay = 22500 * time.Microsecond

func sweepCutDelays(t *testing.T, site ids.Site, check func(*testing.T, ids.Site, time.Duration)) {
	for cutDelay := time.Duration(0); cutDelay < 60*time.Millisecond; cutDelay += 7500 * time.Microsecond {
		t.Run(fmt.Sprint("cut after ", cutDelay), func(t *testing.T) { check(t, site, cutDelay) })
	}
}

func TestForwardedRowHasOneEnvelopeAfterTheIsolationOfSiteB(t *testing.T) {
	sweepCutDelays(t, ids.SiteB, checkIsolationOfReceiver)
}

func TestForwardedRowHasOneEnvelopeAfterTheIsolationOfSiteA(t *testing.T) {
	knownbug.ExpectFailure(t, "JM4", "the key has a second envelope")
	checkIsolationOfReceiver(t, ids.SiteA, forwardedAppendDelay)
}

func TestForwardedRowHasOneEnvelopeAfterAnElectionAtTheIsolatedSiteB(t *testing.T) {
	sweepCutDelays(t, ids.SiteB, func(t *testing.T, receiver ids.Site, cutDelay time.Duration) {
		checkIsolationWithFault(t, receiver, cutDelay, func(isolated *site) { isolated.group.startElection(0) })
	})
}

func checkIsolationOfReceiver(t *testing.T, receiver ids.Site, cutDelay time.Duration) {
	checkIsolationWithFault(t, receiver, cutDelay, func(*site) {})
}

func checkIsolationWithFault(t *testing.T, receiver ids.Site, cutDelay time.Duration, injectFault func(isolated *site)) {
	runScript(t, func(t *testing.T, w scriptedWorld) {
		survivor, isolated, row := w.sites[receiver.GetPeer()], w.sites[receiver], w.newBulkRow()
		w.startCreate(survivor, row, isolated.id)
		w.advanceTime(cutDelay)
		cutLink(isolated, time.Hour)
		isolated.witnessCutEndTime = w.now + time.Hour
		injectFault(isolated)
		local := w.workload.newCreateWithoutFiles()
		local.request.IdempotencyKey = "local key"
		require.NotNil(t, w.awaitResult(w.workload.sendWrite(isolated, local)).Receipt)
		w.advanceTime(2 * operationTimeout)
		require.NotNil(t, w.awaitResult(w.startCreate(survivor, row, isolated.id)).Receipt)
		cutLink(isolated, 0)
		isolated.witnessCutEndTime = 0
		w.awaitConvergence()
		w.requireOneEnvelope(t, row, isolated.id)
	})
}

func TestRowForwardedToSiteAIsAcceptedInACutWithoutTheWitness(t *testing.T) {
	sweepCutDelays(t, ids.SiteA, checkCutWithoutWitness)
}

func TestRowForwardedToSiteBIsAcceptedInACutWithoutTheWitness(t *testing.T) {
	knownbug.ExpectFailure(t, "TW3", "both sites refuse the row")
	checkCutWithoutWitness(t, ids.SiteB, forwardedAppendDelay)
}

func checkCutWithoutWitness(t *testing.T, receiver ids.Site, cutDelay time.Duration) {
	runScript(t, func(t *testing.T, w scriptedWorld) {
		first, other, row := w.sites[receiver.GetPeer()], w.sites[receiver], w.newBulkRow()
		w.startCreate(first, row, receiver)
		w.advanceTime(cutDelay)
		cutLink(first, time.Hour)
		for _, s := range w.sites {
			s.witnessCutEndTime = w.now + time.Hour
		}
		w.advanceTime(2 * operationTimeout)
		atFirst, atOther := w.awaitResult(w.startCreate(first, row, receiver)), w.awaitResult(w.startCreate(other, row, receiver))
		require.True(t, atFirst.Receipt != nil || atOther.Receipt != nil, "both sites refuse the row: %v and %v", atFirst, atOther)
		cutLink(first, 0)
		for _, s := range w.sites {
			s.witnessCutEndTime = 0
		}
		w.awaitConvergence()
		w.requireOneEnvelope(t, row, receiver)
	})
}

func TestKeyThatBothSitesHaveDeniedIsCreatedOnceTheyMeet(t *testing.T) {
	runScript(t, func(t *testing.T, w scriptedWorld) {
		row := w.newBulkRow()
		cutLink(w.home, time.Hour)
		w.advanceTime(2 * operationTimeout)
		for _, target := range w.sites {
			require.Nil(t, w.awaitResult(w.startCreate(target, row, target.id.GetPeer())).Receipt)
		}
		cutLink(w.home, 0)
		w.awaitConvergence()
		w.requireOneEnvelope(t, row, ids.SiteB)
	})
}
