package shardhost

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/net/transport"
	"serafin.example/store/internal/net/transport/transporttest"
)

func TestAnnouncementsFollowTheCorrectedLeader(t *testing.T) {
	senderID, followerID, leaderID := ids.NewNodeID(ids.SiteA, 1), ids.NewNodeID(ids.SiteB, 1), ids.NewNodeID(ids.SiteB, 2)
	network := transporttest.NewNetwork(t)
	var isAnnounced atomic.Bool
	network.StartTransport(leaderID).Handle(methodAnnounceFile, transport.ScopeCluster, func(*transport.Request) { isAnnounced.Store(true) })
	follower, sender := startTestHost(t, network.StartTransport(followerID), followerID), startTestHost(t, network.StartTransport(senderID), senderID)
	sender.options.GetPeerNodes = func() []ids.NodeID { return []ids.NodeID{followerID, leaderID} }
	follower.router.leaders[ids.SiteB][0].Store(uint32(leaderID))
	sender.router.recordPeerLeader(0, followerID)
	require.Eventually(t, func() bool {
		sender.Announcer.AnnounceFile(0, ids.FileKey{1}, false)
		return isAnnounced.Load()
	}, testTimeout, 10*time.Millisecond)
}
