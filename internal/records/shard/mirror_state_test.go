package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/records/crosssite"
)

// The declared site gives up its former voters on this report, so a replica that may have missed its rebuild must not give it.
func TestOnlyACurrentLeaderReportsADeclaration(t *testing.T) {
	group := newSitePair(t).groups[ids.SiteB]
	for _, replica := range group.replicas {
		replica.machine.header.Protocol.ReplacePeer(nil)
	}
	leader := group.replicas[0]
	require.True(t, leader.DescribeMirror(true).IsDeclaredDestroyed)
	require.False(t, leader.DescribeMirror(false).IsDeclaredDestroyed, "a deposed leader")
	require.False(t, group.replicas[1].DescribeMirror(true).IsDeclaredDestroyed, "a follower")
	protocol := leader.machine.header.Protocol
	protocol.ApplyRecoveryChange(&crosssite.RecoveryChange{MirrorFloor: protocol.MirrorFloor, RunId: 1})
	require.False(t, leader.DescribeMirror(true).IsDeclaredDestroyed, "a leader after a cold start")
}
