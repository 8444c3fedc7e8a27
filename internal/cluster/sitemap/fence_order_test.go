package sitemap

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/domain/storeapi"
)

// startSiteWithoutMapQuorum returns a site of five nodes, of which 1 and 2 have crashed, and the manager of node 3.
func startSiteWithoutMapQuorum(t *testing.T) (*testSite, *Manager) {
	site := startHealthySite(t, 5)
	manager := site.nodes[3].manager
	site.crashNodes(1, 2)
	site.waitUntil(func() error {
		if !manager.needsPendingFence() {
			return errors.New("node 3 has not detected the crashes")
		}
		return nil
	})
	return site, manager
}

func TestPendingFenceOutlastsOnlyEarlierChanges(t *testing.T) {
	for name, change := range map[string]func(*MapRecord){
		"resume":          func(r *MapRecord) { r.setMode(storeapi.ModeActive) },
		"drain":           func(r *MapRecord) { r.setMode(storeapi.ModeDraining) },
		"fence for space": func(r *MapRecord) { r.setFence(CauseNoSpace) },
		"consent":         (*MapRecord).replaceFenceProposal,
	} {
		fence := &pendingFence{MapVersion: 7}
		earlier := (&MapRecord{Version: 7}).newSuccessor()
		change(earlier)
		require.True(t, fence.appliesTo(earlier), name)
		later := earlier.newSuccessor()
		require.True(t, fence.appliesTo(later), name)
		change(later)
		require.False(t, fence.appliesTo(later), name)
	}
}

func TestFenceAtNodeWithObsoleteMapOutlastsEarlierResume(t *testing.T) {
	site, manager := startSiteWithoutMapQuorum(t)
	require.NoError(t, manager.RenewFence(t.Context()))
	// The resume follows the first fence, and only node 4 has the map on which it is based.
	base := manager.cache.getRecord().newSuccessor()
	resume := base.newSuccessor()
	resume.setMode(storeapi.ModeActive)
	require.NoError(t, site.nodes[4].manager.cache.installMap(base))

	require.NoError(t, manager.RenewFence(t.Context()))
	require.NoError(t, manager.cache.installMap(resume))
	require.Equal(t, storeapi.ModeFenced, manager.GetMap().GetSiteMode())
}

func TestModeChangeFirstExchangesMapAndFencesWithHalfOfMembers(t *testing.T) {
	site, manager := startSiteWithoutMapQuorum(t)
	record, other := manager.cache.getRecord(), site.nodes[4].manager.cache
	// Unlike installFence, this does not make node 4 send the fence.
	other.writeMutex.Lock()
	other.pendingFence = &pendingFence{BootstrapID: record.BootstrapId, MapVersion: record.Version, FenceProposal: record.FenceProposal, Cause: CauseOperator}
	other.current.Store(other.buildMap(other.getRecord()))
	other.writeMutex.Unlock()
	_, err := manager.commitChange(t.Context(), mapChange{endsPendingFence: true, apply: func(successor *MapRecord) error {
		require.True(t, manager.isFenced(successor))
		return errFenced
	}})
	require.ErrorIs(t, err, errFenced)

	base := record.newSuccessor()
	require.NoError(t, manager.prepareModeChange(t.Context(), base))
	require.Equal(t, base.Version, other.getRecord().Version)
	site.crashNodes(5)
	require.ErrorContains(t, manager.prepareModeChange(t.Context(), base), "only 2 of 5 nodes")
}

func TestResumeEndsPendingFenceThatNoRunningNodeHas(t *testing.T) {
	manager := startHealthySite(t, 3).nodes[1].manager
	record := manager.cache.getRecord()
	require.NoError(t, manager.SetSiteMode(t.Context(), storeapi.ModeActive))
	require.ErrorIs(t, manager.setPendingFence(t.Context(), record, CauseOperator), errProposalWithdrawn)
}

func TestQuorumLossDuringCommandIsReportedAsUnknownOutcome(t *testing.T) {
	site := startHealthySite(t, 3)
	manager := site.nodes[1].manager
	firstVersion := manager.cache.getRecord().Version + 1
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	err := manager.runCommand(ctx, mapChange{apply: func(successor *MapRecord) error {
		if successor.Version > firstVersion {
			site.crashNodes(2, 3)
			time.AfterFunc(100*time.Millisecond, cancel)
		}
		return nil
	}})
	var refusal *problem.Error
	require.ErrorAs(t, err, &refusal)
	require.Equal(t, problem.ReasonOutcomeUnknown, refusal.Reason)
}

func TestFenceWhoseProposalEndsAfterAnAttemptHasUnknownOutcome(t *testing.T) {
	manager := startHealthySite(t, 3).nodes[1].manager
	firstVersion, hasAttempted := manager.cache.getRecord().Version+1, false
	err := manager.runCommand(t.Context(), mapChange{apply: func(successor *MapRecord) error {
		if hasAttempted {
			return errProposalWithdrawn
		}
		if hasAttempted = successor.Version > firstVersion; hasAttempted {
			return manager.SetSiteMode(t.Context(), storeapi.ModeFenced) // takes the version of successor
		}
		return nil
	}})
	var refusal *problem.Error
	require.ErrorAs(t, err, &refusal)
	require.Equal(t, problem.ReasonOutcomeUnknown, refusal.Reason)
}
