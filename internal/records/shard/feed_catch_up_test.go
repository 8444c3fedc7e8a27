package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
)

func TestFeedHasMoreWhileAnExpressCopyIsAheadOfTheMirror(t *testing.T) {
	pair := newSitePair(t)
	reader, tenant := pair.groups[ids.SiteB].replicas[0].leader, ids.NewTenant("demo")
	request := &FeedRequest{Tenant: tenant[:], AfterPositions: make([]uint64, 2), Limit: 1}
	readHasMore := func() (hasMore bool) {
		reader.feed.handleFeedRequest(request, func(reply *Reply) { hasMore = reply.FeedPage.HasMore })
		return hasMore
	}
	require.False(t, readHasMore())
	var isWatchEnded bool
	reader.feed.startFeedWatch(request, func(*Reply) { isWatchEnded = true })
	var endedWatchIDs []uint64
	encoded, err := request.MarshalVT()
	require.NoError(t, err)
	reader.feed.serveSubscription(&SubscriptionRequest{SubscriptionId: 1, IsNew: true, AddedWatches: []*SubscribedWatch{{Id: 7, Request: encoded}}}, func(*Reply) {})
	reader.feed.serveSubscription(&SubscriptionRequest{SubscriptionId: 1, IsWait: true}, func(reply *Reply) { endedWatchIDs = reply.GetFeedPage().GetSubscription().GetEndedWatchIds() })

	key := ids.NewEnvelopeKey(tenant, ids.NewEnvelopeID(ids.SiteA, tenant, "key", 0))
	var answer *Reply
	pair.groups[ids.SiteB].postEvent(func() {
		copied := &ExpressCopy{EnvelopeKey: key[:], Position: reader.protocol.MirrorPosition + 8}
		reader.peer.express.handleExpress(&Express{EnvelopeKey: key[:], Copy: copied}, func(reply *Reply) { answer = reply })
	})
	pair.runEvents()
	require.NotNil(t, answer)
	require.False(t, answer.IsRefused)
	require.True(t, readHasMore())
	require.True(t, isWatchEnded, "a long poll would keep has_more false")
	require.Equal(t, []uint64{7}, endedWatchIDs)

	reader.peer.isAbsent = true
	require.False(t, readHasMore(), "a reader would poll without a pause until the outage ends")
}

func TestFeedHasMoreOnlyForTheTenantOfAnExpressCopy(t *testing.T) {
	pair := newSitePair(t)
	pair.storesAllRows = true
	reader := pair.groups[ids.SiteB].replicas[0].leader
	storeCopy := func(tenantName string, offset uint64) {
		tenant := ids.NewTenant(tenantName)
		key := ids.NewEnvelopeKey(tenant, ids.NewEnvelopeID(ids.SiteA, tenant, "key", 0))
		pair.groups[ids.SiteB].postEvent(func() {
			copied := &ExpressCopy{EnvelopeKey: key[:], Position: reader.protocol.MirrorPosition + offset}
			reader.peer.express.handleExpress(&Express{EnvelopeKey: key[:], Copy: copied}, func(reply *Reply) { require.False(t, reply.IsRefused) })
		})
		pair.runEvents()
	}
	listTenantsWithMore := func() (names []string) {
		for _, name := range []string{"early", "late", "idle"} {
			tenant := ids.NewTenant(name)
			if page, _ := reader.feed.readFeed(&FeedRequest{Tenant: tenant[:], AfterPositions: make([]uint64, 2), Limit: 1}); page.HasMore {
				names = append(names, name)
			}
		}
		return names
	}
	storeCopy("late", 9)
	storeCopy("early", 5)
	storeCopy("late", 4)
	require.Equal(t, []string{"early", "late"}, listTenantsWithMore())
	reader.feed.expressPositions = expressPositionCache{}
	require.Equal(t, []string{"early", "late"}, listTenantsWithMore(), "a new leader loads the stored copies")
	reader.protocol.MirrorPosition += 5
	require.Equal(t, []string{"late"}, listTenantsWithMore())
}
