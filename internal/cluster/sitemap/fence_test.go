package sitemap

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/commanddeadline"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/storeapi"
)

func TestSitesNeverBothFenceThemselves(t *testing.T) {
	own, peerSite := startHealthySite(t, 3).nodes[1].manager, newAdditionalSite(t, 3)
	peerSite.startNodes(peerSite.getAllNodes()...)
	peerSite.waitUntilHealthy()
	peer := peerSite.nodes[1].manager

	// The peer fences itself after it has consented, before this site commits.
	err := own.FenceSelf(t.Context(), CauseNoSpace, func(ctx context.Context) error {
		require.NoError(t, peer.ConsentToPeerFence(ctx))
		return peer.FenceSelf(ctx, CauseLostQuorums, own.ConsentToPeerFence)
	})
	require.ErrorIs(t, err, errProposalWithdrawn)
	require.Equal(t, storeapi.ModeFenced, peer.GetMap().GetSiteMode())

	require.ErrorIs(t, own.FenceSelf(t.Context(), CauseNoSpace, peer.ConsentToPeerFence), errFenced)
	require.Equal(t, storeapi.ModeActive, own.GetMap().GetSiteMode())
}

func TestOnlyAnAutomaticFenceEndsByItself(t *testing.T) {
	manager := startHealthySite(t, 3).nodes[1].manager
	giveConsent := func(context.Context) error { return nil }
	require.NoError(t, manager.SetSiteMode(t.Context(), storeapi.ModeDraining))
	require.NoError(t, manager.FenceSelf(t.Context(), CauseNoSpace, giveConsent))
	require.True(t, manager.GetMap().HasAutomaticFence())
	require.NoError(t, manager.EndAutomaticFence(t.Context()))
	require.Equal(t, storeapi.ModeDraining, manager.GetMap().GetSiteMode())

	require.NoError(t, manager.FenceSelf(t.Context(), CauseNoSpace, giveConsent))
	require.NoError(t, manager.SetSiteMode(t.Context(), storeapi.ModeFenced))
	require.ErrorIs(t, manager.EndAutomaticFence(t.Context()), errNoAutomaticFence)

	require.NoError(t, manager.SetSiteMode(t.Context(), storeapi.ModeActive))
	require.NoError(t, manager.FenceSelf(t.Context(), CauseLostQuorums, giveConsent))
	require.NoError(t, manager.EndAutomaticFence(t.Context()))
	require.Equal(t, storeapi.ModeActive, manager.GetMap().GetSiteMode())

	require.NoError(t, manager.FenceSelf(t.Context(), CauseOperator, giveConsent))
	require.ErrorIs(t, manager.EndAutomaticFence(t.Context()), errNoAutomaticFence)
}

func TestFenceWithoutTheMapsQuorumIsDurableAndEndsWithAResume(t *testing.T) {
	site := startHealthySite(t, 5)
	waitForMode := func(expected storeapi.SiteMode, nodes ...ids.NodeID) {
		site.waitUntil(func() error {
			for _, node := range nodes {
				if mode := site.nodes[node].manager.cache.getMap().GetSiteMode(); mode != expected {
					return fmt.Errorf("node %s has mode %s, expected %s", node, mode, expected)
				}
			}
			return nil
		})
	}
	manager := site.nodes[3].manager
	site.crashNodes(1, 2)
	site.waitUntil(func() error {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		return manager.FenceSelf(ctx, CauseOperator, func(context.Context) error { return nil })
	})
	waitForMode(storeapi.ModeFenced, 3, 4, 5)
	require.ErrorIs(t, manager.ConsentToPeerFence(t.Context()), errFenced)

	site.crashNodes(3, 4, 5)
	site.startNodes(1, 2, 3, 4)
	site.waitUntilAdmitted(1, 2, 3, 4)
	waitForMode(storeapi.ModeFenced, 1, 2, 3, 4)
	require.NoError(t, site.nodes[1].manager.SetSiteMode(t.Context(), storeapi.ModeActive))

	// Node 5 returns with a pending fence that is obsolete.
	site.startNodes(5)
	site.waitUntilHealthy()
	waitForMode(storeapi.ModeActive, site.getAllNodes()...)
}

func TestLateProposalDoesNotEndAPendingFence(t *testing.T) {
	manager := startHealthySite(t, 3).nodes[1].manager
	recordBeforeProposal := manager.cache.getRecord()
	err := manager.FenceSelf(t.Context(), CauseOperator, func(context.Context) error { return context.DeadlineExceeded })
	require.ErrorIs(t, err, context.DeadlineExceeded)
	require.Greater(t, manager.cache.getRecord().Version, recordBeforeProposal.Version)

	require.NoError(t, manager.setPendingFence(t.Context(), recordBeforeProposal, CauseOperator))
	require.Equal(t, storeapi.ModeFenced, manager.GetMap().GetSiteMode())
}

func TestLateCommitOfAnEarlierResumeDoesNotEndAPendingFence(t *testing.T) {
	site := startHealthySite(t, 5)
	manager := site.nodes[3].manager
	site.crashNodes(1, 2)
	record := manager.cache.getRecord()
	earlierResume := record.newSuccessor()
	earlierResume.setMode(storeapi.ModeActive)
	require.NoError(t, manager.setPendingFence(t.Context(), record, CauseOperator))

	require.NoError(t, manager.cache.installMap(earlierResume))
	require.Equal(t, storeapi.ModeFenced, manager.GetMap().GetSiteMode())
}

func TestExpiredCommandChangesNoMap(t *testing.T) {
	manager := startHealthySite(t, 4).nodes[1].manager
	ctx := commanddeadline.AttachDeadline(t.Context(), time.Now().Add(-time.Second))
	require.ErrorIs(t, manager.StartDecommission(ctx, 4, true), errCommandExpired)
	require.False(t, manager.GetMap().IsDecommissioning(4))
}

func TestDrainDoesNotEndAFence(t *testing.T) {
	manager := startHealthySite(t, 3).nodes[1].manager
	require.NoError(t, manager.SetSiteMode(t.Context(), storeapi.ModeFenced))
	require.ErrorContains(t, manager.SetSiteMode(t.Context(), storeapi.ModeDraining), "is fenced")
	require.Equal(t, storeapi.ModeFenced, manager.GetMap().GetSiteMode())
}

func TestProposedCommandDoesNotCommitAfterItsDeadline(t *testing.T) {
	site := startHealthySite(t, 3)
	site.waitUntil(site.checkPreferredLeaders)
	replicas := site.getRecord().MapGroup.getNodes()
	manager := site.nodes[replicas[0]].manager
	site.crashNodes(replicas[1:]...)
	deadline := time.Now().Add(time.Second)
	ctx, cancel := context.WithDeadline(commanddeadline.AttachDeadline(t.Context(), deadline), deadline)
	defer cancel()
	require.Error(t, manager.SetSiteMode(ctx, storeapi.ModeDraining))

	site.startNodes(replicas[1])
	site.waitUntilAdmitted(replicas[1])
	require.NoError(t, manager.changeMap(t.Context(), "commit an unchanged map", func(*MapRecord) error { return nil }))
	require.Equal(t, storeapi.ModeActive, manager.GetMap().GetSiteMode())
}
