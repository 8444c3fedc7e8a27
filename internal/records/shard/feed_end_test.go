package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/records/crosssite"
)

// After a restart, only the replicated state has the declaration.
func TestFeedEndAcceptsAStoredDeclaration(t *testing.T) {
	for _, isPeerDestroyed := range []bool{false, true} {
		group := newSitePair(t).groups[ids.SiteA]
		l := group.replicas[0].leader
		group.isPeerGone, l.peer.isAbsent, l.lease.expiry = true, true, time.Time{}
		l.protocol.Recovery = &crosssite.Recovery{IsPeerDestroyed: isPeerDestroyed}
		var reply *Reply
		request := &FeedRequest{Tenant: new(ids.Tenant)[:], Mode: FeedMode_FEED_MODE_FIND_END, AfterPositions: make([]uint64, 2), Limit: 1}
		l.handleCall(&Call{FeedRequest: request}, false, func(r *Reply) { reply = r })
		require.NotNil(t, reply)
		require.Equal(t, isPeerDestroyed, reply.FeedPage != nil, reply)
	}
}
