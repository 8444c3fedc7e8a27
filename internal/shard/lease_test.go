package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/ids"
)

// restoredGroup has had a cold start. Its peer issues a lease, and has one entry that the mirror lacks.
type restoredGroup struct {
	*instantGroup
	peer *leader
}

func (*restoredGroup) GetRestartEpoch() uint64 { return 1 }

func (g *restoredGroup) CallPeer(_ *Call, _ time.Duration, done func(*Reply, error)) {
	report := g.peer.peer.newReport()
	report.Confirmation.LogPosition++
	done(&Reply{HasLease: true, Report: report}, nil)
}

func TestLeaseAfterAColdStartWaitsForThePeersLog(t *testing.T) {
	pair := newSitePair(t)
	restored := pair.groups[ids.SiteA].replicas[0].leader
	restored.environment = &restoredGroup{pair.groups[ids.SiteA], pair.groups[ids.SiteB].replicas[0].leader}
	restored.lease.requestProbe()
	restored.lease.sendProbe()
	require.False(t, restored.lease.hasLease())

	restored.protocol.MirrorPosition++
	require.True(t, restored.lease.hasLease())
}
