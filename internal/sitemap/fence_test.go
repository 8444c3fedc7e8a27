package sitemap

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/service"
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
	require.Equal(t, service.ModeFenced, peer.GetMap().GetSiteMode())

	require.ErrorIs(t, own.FenceSelf(t.Context(), CauseNoSpace, peer.ConsentToPeerFence), errFenced)
	require.Equal(t, service.ModeActive, own.GetMap().GetSiteMode())
}

func TestOnlyAFenceForSpaceEndsByItself(t *testing.T) {
	manager := startHealthySite(t, 3).nodes[1].manager
	giveConsent := func(context.Context) error { return nil }
	require.NoError(t, manager.SetSiteMode(t.Context(), service.ModeDraining))
	require.NoError(t, manager.FenceSelf(t.Context(), CauseNoSpace, giveConsent))
	require.True(t, manager.GetMap().IsFencedForSpace())
	require.NoError(t, manager.ResumeAfterSpaceFence(t.Context()))
	require.Equal(t, service.ModeDraining, manager.GetMap().GetSiteMode())

	require.NoError(t, manager.FenceSelf(t.Context(), CauseNoSpace, giveConsent))
	require.NoError(t, manager.SetSiteMode(t.Context(), service.ModeFenced))
	require.ErrorIs(t, manager.ResumeAfterSpaceFence(t.Context()), errNotFencedForSpace)

	require.NoError(t, manager.SetSiteMode(t.Context(), service.ModeActive))
	require.NoError(t, manager.FenceSelf(t.Context(), CauseLostQuorums, giveConsent))
	require.ErrorIs(t, manager.ResumeAfterSpaceFence(t.Context()), errNotFencedForSpace)
}
