package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/ids"
)

func TestCursorBeyondThePeersLogGetsNoEmptyPageWhileTheLeaseHasLapsed(t *testing.T) {
	pair := newSitePair(t)
	reader := pair.groups[ids.SiteB].replicas[0].leader
	readFeed := func() (answer *Reply) {
		request := &FeedRequest{Tenant: make([]byte, len(ids.Tenant{})), AfterPositions: []uint64{reader.protocol.MirrorPosition + 8, 0}, Limit: 1}
		reader.feed.handleFeedRequest(request, func(reply *Reply) { answer = reply })
		return answer
	}
	reader.lease.expiry = time.Time{}
	require.True(t, readFeed().IsRefused)

	reader.lease.requestProbe()
	reader.lease.sendProbe()
	pair.runEvents()
	require.True(t, readFeed().GetFeedPage().GetIsCursorLost())
}
