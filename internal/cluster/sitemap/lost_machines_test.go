package sitemap

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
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

func TestRecoveryMovesTheSiteMapOffTwoDeadNodes(t *testing.T) {
	site := startHealthySite(t, 5)
	nodes := site.getRecord().MapGroup.getNodes()
	site.crashNodes(nodes[1:]...)
	survivor := site.nodes[nodes[0]].manager
	site.waitUntil(func() error {
		if slices.ContainsFunc(nodes[1:], survivor.isUp) {
			return errors.New("a crashed node counts as up")
		}
		return nil
	})
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	require.ErrorContains(t, survivor.StartDecommission(ctx, nodes[1], false), "serafin site recover a")
	site.recoverSite(nodes[0])
	site.waitUntil(func() error { return survivor.StartDecommission(t.Context(), nodes[1], false) })
	site.writeValue()
}
