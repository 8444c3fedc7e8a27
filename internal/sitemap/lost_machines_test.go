package sitemap

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/ids"
)

func TestDecommissionRebuildsAShardOnlyIfThePeerHasAllSteps(t *testing.T) {
	site, lostNodes := newTestSite(t, 5), []ids.NodeID{4, 5}
	site.replaceAfter, site.shardCount = time.Second, 12
	site.startNodes(site.getAllNodes()...)
	site.waitUntilHealthy()
	site.hasOpenGrant.Store(true)
	site.crashNodes(lostNodes...)
	shards := site.getRecord().Shards
	shard := slices.IndexFunc(shards, func(group *GroupRecord) bool { return areAllIn(lostNodes, group.getNodes()) })
	site.waitUntil(func() error { return site.nodes[1].manager.StartDecommission(t.Context(), lostNodes[0], false) })

	time.Sleep(site.replaceAfter + 3*lossConfirmationDelay)
	require.Equal(t, shards[shard].Generation, site.getRecord().Shards[shard].Generation)
	site.hasOpenGrant.Store(false)
	site.waitUntil(func() error {
		if site.getRecord().Shards[shard].Generation == shards[shard].Generation {
			return errors.New("the shard has not been re-created")
		}
		return nil
	})
	site.writeValue()
}
