package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
)

func TestCursorBeyondThePeersLogGetsNoEmptyPageWhileTheLeaseHasLapsed(t *testing.T) {
	pair := newSitePair(t)
	reader := pair.groups[ids.SiteB].replicas[0].leader
	var answer *Reply
	for _, expiry := range []time.Time{{}, time.Now().Add(time.Hour)} {
		answer, reader.lease.expiry = nil, expiry
		request := &FeedRequest{Tenant: make([]byte, len(ids.Tenant{})), AfterPositions: []uint64{reader.protocol.MirrorPosition + 8, 0}, Limit: 1}
		reader.feed.handleFeedRequest(request, func(reply *Reply) { answer = reply })
		require.Nil(t, answer)

		reader.lease.sendProbe()
		pair.runEvents()
		require.True(t, answer.GetFeedPage().GetIsCursorLost())
	}
}
