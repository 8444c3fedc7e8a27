package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/records/crosssite"
)

func TestEndOfAHoldReportsLossOnlyIfItsNodeIsDown(t *testing.T) {
	for _, downNodes := range [][]ids.NodeID{nil, {1}} {
		pair := newSitePair(t)
		group := pair.groups[ids.SiteA]
		confirmer, inspection := group.replicas[0].leader.confirmer, &GroupInspection{Sources: &crosssite.Sources{}, DownNodes: downNodes}
		for _, elapsed := range []time.Duration{0, sourceRestartTimeout} {
			confirmer.rounds.downSources.completeInspection(inspection, []uint32{1}, time.Unix(1, 0).Add(elapsed), true)
		}
		group.postEvent(func() {
			confirmer.proposeChange(&crosssite.RecoveryChange{OwnHold: new(crosssite.Hold_HOLD_NONE)}, nil)
		})
		pair.runEvents()
		require.Equal(t, downNodes != nil, group.replicas[0].machine.header.Loss.IsPending())
	}
}
