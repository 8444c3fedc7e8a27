package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/records/crosssite"
)

// isCursorLost takes a cursor that follows seen, an event of the log of site a.
func (m *memoryMachine) isCursorLost(seen *FeedEvent) bool {
	tenant, page := m.getFirstEnvelope().key.GetTenant(), &FeedPage{}
	server := &feedServer{leadership: &leadership{machine: m.machine, protocol: m.header.Protocol}}
	server.locateCursor(&FeedRequest{Tenant: tenant[:], AfterTimes: []int64{seen.Row.GetAppendTime(), 0}}, []uint64{seen.Position, 0}, page)
	return page.IsCursorLost
}

func (m *memoryMachine) readEvents(site ids.Site) []*FeedEvent {
	return scanFeedRows(m.rows, m.getFirstEnvelope().key.GetTenant(), site, 0, MaxPageLength)
}

func TestCursorIsLostIfARestoredRowReusesItsPosition(t *testing.T) {
	source, _ := newMemoryPair()
	source.commitCommand(newLifecycleCommand(1, 0))
	source.commitCommand(newLifecycleCommand(0, 1))
	seen, chain := source.readEvents(ids.SiteA), source.getFirstEnvelope()
	purgeRow := mustEncode(&FeedRow{Version: 2, TimeUnixMicro: 1, OriginalPosition: 9})
	tombstone := mustEncode(newTombstone(chain.steps[0].fingerprint[:], ids.SiteA, 1))
	for name, request := range map[string]*MergeRequest{
		"step":  {Action: MergeAction_MERGE_ACTION_EXTEND, Steps: getEncodedSteps(chain.steps)},
		"purge": {Action: MergeAction_MERGE_ACTION_PURGE, Steps: [][]byte{tombstone}, FeedRows: [][]byte{purgeRow}, LastHash: chain.steps[0].hash[:]},
	} {
		a, b := newMemoryPair()
		a.commitCommand(&Command{TimeUnixMicro: 1000, Merge: &Merge{Request: request, EnvelopeKey: chain.key[:]}})
		b.ingestLog(a)
		restored := a.readEvents(ids.SiteA)[1]
		for _, site := range []*memoryMachine{a, b} {
			require.True(t, site.isCursorLost(seen[restored.Position-1]), name)
			require.False(t, site.isCursorLost(seen[0]), name)
			require.False(t, site.isCursorLost(restored), name)
		}
	}
}

func TestProposerSetsTheTimeOfCommandsThatMayRestoreSteps(t *testing.T) {
	proposer := newSitePair(t).groups[ids.SiteA].replicas[0].proposer
	for _, command := range []*Command{{Merge: &Merge{}}, {Ingest: &Ingest{}}, {Reseed: &Reseed{}}} {
		proposer.proposeCommand(command)
		require.NotZero(t, command.TimeUnixMicro)
	}
}

func TestRestoredStepKeepsTheFormatOfItsEventID(t *testing.T) {
	for _, version := range []clusterversion.Version{clusterversion.RevisedRules, clusterversion.FinalRules} {
		source, _ := newMemoryPair()
		source.header.ClusterVersion = uint32(version)
		source.commitCommand(newLifecycleCommand(0, 1))
		a, b := newMemoryPair()
		b.commitGrant(crosssite.MarkerKind_MARKER_KIND_TAKEOVER)
		b.commitMerge(&MergeRequest{Action: MergeAction_MERGE_ACTION_EXTEND, Steps: getEncodedSteps(source.getFirstEnvelope().steps)})
		b.commitCommand(newLifecycleCommand(0, 2))
		a.ingestLog(b)
		require.Equal(t, version == clusterversion.FinalRules, source.readEvents(ids.SiteA)[1].Row.HasExtendedEventId)
		for _, site := range []*memoryMachine{a, b} {
			events := site.readEvents(ids.SiteB)
			require.Equal(t, version == clusterversion.FinalRules, events[0].Row.HasExtendedEventId)
			require.True(t, events[1].Row.HasExtendedEventId)
		}
	}
}
