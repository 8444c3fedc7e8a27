package liveness

import (
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
)

func TestDegradedNodeDefersItsClaims(t *testing.T) {
	const lostNode = 2
	d := newDetector(1, []ids.NodeID{1, lostNode, 3}, nil, 1)
	d.recordError(probe{node: lostNode})
	for _, isDegraded := range []bool{true, false} {
		d.isDegraded = isDegraded
		d.claimUnreachableNodes()
		require.Equal(t, !isDegraded, d.table[d.indexes[lostNode]].record.isDown())
	}
}

func TestStalledNodeAnnouncesItselfAsDown(t *testing.T) {
	siteNodes := []ids.NodeID{1, 2, 3}
	stalled, other := newDetector(1, siteNodes, nil, 1), newDetector(2, siteNodes, nil, 1)
	stalled.setReady()
	for _, isStalled := range []bool{false, true, false} {
		stalled.setStalled(isStalled)
		other.mergeTable(stalled.table)
		require.Equal(t, !isStalled, other.isUp(1))
	}
}

func TestSiteIsStalledOnlyAfterMostOfItHasBeenDownForTheDelay(t *testing.T) {
	d, clockTick := newDetector(1, []ids.NodeID{1, 2, 3}, nil, 1), 0
	d.setReady()
	runTicks := func(isStalled bool, deadNode ids.NodeID, tickCount int) bool {
		d.hasStalledMember = isStalled
		d.setStalled(isStalled)
		for range tickCount {
			clockTick++
			d.advanceTick(clockTick)
			for _, sent := range d.takeEffects().probes {
				if sent.node == deadNode {
					d.recordError(sent)
				} else {
					d.recordReply(sent, 0)
				}
			}
		}
		require.Equal(t, d.isSiteStalled(), d.isIsolated())
		return d.isSiteStalled()
	}
	require.False(t, runTicks(true, 0, 3*stalledMajorityTicks), "only one node of three can count as stalled")
	d.reportFailure(3)
	for range 3 {
		require.False(t, runTicks(true, 3, stalledMajorityTicks-1))
		require.False(t, runTicks(false, 3, 1))
	}
	require.True(t, runTicks(true, 3, stalledMajorityTicks))
	require.False(t, runTicks(false, 3, 1))
}
