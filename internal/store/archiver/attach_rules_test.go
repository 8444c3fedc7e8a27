package archiver

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/archive/sitearchive"
	"serafin.example/store/internal/cluster/sitemap"
	"serafin.example/store/internal/records/shard"
)

func TestOutdatedConfigurationDoesNotRevertAMove(t *testing.T) {
	plan := attachPlan{
		previous: &sitemap.ArchiveAttachment{Id: 1, Generation: 7, Location: "/current", IsConfigured: true},
		next:     &sitemap.ArchiveAttachment{Location: "/other", IsConfigured: true},
		former:   formerArchive{isKnown: true}, hasGenerations: true, now: time.Now(),
	}
	require.ErrorContains(t, plan.selectIdentity(sitearchive.Identity{ID: 1, Generation: 6}), "has left the configured location /other")
	require.NoError(t, plan.selectIdentity(sitearchive.Identity{ID: 1, Generation: 7}))
}

func TestConfiguredArchiveWithoutAGenerationNeedsItsMarker(t *testing.T) {
	plan := attachPlan{
		next:   &sitemap.ArchiveAttachment{Location: "/configured", IsConfigured: true},
		former: formerArchive{ArchiveIdentity: shard.ArchiveIdentity{ID: 1}, IsAwaited: true, isKnown: true},
	}
	require.ErrorContains(t, plan.selectIdentity(sitearchive.Identity{ID: 1}), "may have left the configured location")
	plan.marker = markerAttached
	require.ErrorContains(t, plan.selectIdentity(sitearchive.Identity{ID: 3}), "may have left the configured location")
	require.NoError(t, plan.selectIdentity(sitearchive.Identity{ID: 1}))
	// Below cluster version 6, a shard forgets its former archive once it owes no file.
	plan.marker, plan.former = markerAbandoned, formerArchive{isKnown: true}
	require.ErrorContains(t, plan.selectIdentity(sitearchive.Identity{ID: 1}), "has left the configured location")
}

func TestConfiguredArchiveNeedsItsMarkerWhileShardsAreUnknown(t *testing.T) {
	for marker, expected := range map[configuredMarker]error{"": errShardsUnknown, markerAbandoned: errShardsUnknown, markerAttached: nil} {
		plan := attachPlan{next: &sitemap.ArchiveAttachment{Location: "/configured", IsConfigured: true}, marker: marker}
		require.ErrorIs(t, plan.selectIdentity(sitearchive.Identity{ID: 1}), expected)
	}
}

// The leader that wrote the store's first generation has failed before it committed the attachment.
func TestAdoptedFirstGenerationRequestsTheScrub(t *testing.T) {
	plan := attachPlan{
		previous: &sitemap.ArchiveAttachment{Id: 1, Location: "/archive"}, next: &sitemap.ArchiveAttachment{Id: 1, Location: "/archive"},
		former: formerArchive{isKnown: true}, hasGenerations: true, now: time.UnixMicro(20),
	}
	require.NoError(t, plan.selectIdentity(sitearchive.Identity{ID: 1, Generation: 10}))
	require.EqualValues(t, 20, plan.next.ScrubRequestTimeUnixMicro)
}
