package liveness

import (
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/ids"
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
