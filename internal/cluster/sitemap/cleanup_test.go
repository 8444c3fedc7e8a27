package sitemap

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/placement"
)

func TestRecoveredMapSkipsEpochs(t *testing.T) {
	newest := newInitialMap(newTestRoster(placement.Topology{ids.NewNodeID(ids.SiteA, 1): {Rack: "rack"}}), 1, placement.LargeGroupSize, nil, 1, 1)
	newest.CleanupRoundCount = 7
	recovered := newRecoveredMap(newest, nil, 2, time.Now())
	require.Greater(t, recovered.Epoch, newest.Epoch+1000)
	require.Equal(t, newest.CleanupRoundCount, recovered.CleanupRoundCount)
}

func TestRepairAdoptsOnlyTheChangesOfCleanup(t *testing.T) {
	queried := newInitialMap(newTestRoster(newTestTopology(3)), 1, placement.LargeGroupSize, nil, 1, 1)
	newest := queried.newSuccessor().newSuccessor()
	newest.Epoch++
	require.Same(t, queried, queried.adoptCleanupChanges(newest), "one version has another cause")
	newest.CleanupRoundCount++
	require.Same(t, newest, queried.adoptCleanupChanges(newest))
	newest.Members[0].HasUncopiedFiles = true
	require.Same(t, queried, queried.adoptCleanupChanges(newest))
}

func TestDecommissionEndsIfACleanupRoundOverlapsEachEvidenceQuery(t *testing.T) {
	site := newTestSite(t, 4)
	site.checkFileAudit = func(manager *Manager) bool {
		ctx, cancel := context.WithTimeout(t.Context(), callTimeout)
		defer cancel()
		return manager.CountCleanupRound(ctx) == nil
	}
	site.startNodes(site.getAllNodes()...)
	site.waitUntilHealthy()
	manager := site.nodes[1].manager
	require.NoError(t, manager.changeMap(t.Context(), "mark node 4", func(successor *MapRecord) error {
		successor.findMember(4).HasUncopiedFiles = true
		return nil
	}))
	require.NoError(t, manager.StartDecommission(t.Context(), 4, false))
	site.waitUntil(func() error {
		if len(manager.GetMap().GetRemovedNodes()) == 0 {
			return errors.New("node 4 is a member")
		}
		return nil
	})
}
