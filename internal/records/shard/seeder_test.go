package shard

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/records/crosssite"
)

// emptyGroup commits nothing, so a test reads the seeder's commands from its proposer.
type emptyGroup struct {
	instantGroup
	isRecoveryRequested bool
}

func (*emptyGroup) Propose([]byte)              {}
func (g *emptyGroup) IsRecoveryRequested() bool { return g.isRecoveryRequested }

func TestShardThatStartsEmptyHoldsForDownNodes(t *testing.T) {
	const none, all = crosssite.Hold_HOLD_NONE, crosssite.Hold_HOLD_ALL
	type siteState struct{ hasSource, hasDownNode, isRecoveryRequested bool }
	for name, test := range map[string]struct {
		a, b                              siteState
		expectedOwnHold, expectedPeerHold crosssite.Hold
	}{
		"new cluster":                   {siteState{hasDownNode: true}, siteState{hasDownNode: true}, none, none},
		"source at site a":              {siteState{hasSource: true}, siteState{hasDownNode: true}, all, all},
		"recovery of site a":            {siteState{hasDownNode: true, isRecoveryRequested: true}, siteState{}, all, none},
		"recovery of site b":            {siteState{}, siteState{hasDownNode: true, isRecoveryRequested: true}, none, all},
		"recovery of the complete site": {siteState{isRecoveryRequested: true}, siteState{hasDownNode: true}, none, all},
	} {
		t.Run(name, func(t *testing.T) {
			newSeeder := func(site ids.Site, state siteState) *seeder {
				group := &emptyGroup{isRecoveryRequested: state.isRecoveryRequested}
				created := &seeder{
					environment: group, machine: &machine{options: Options{Site: site}, header: &Header{}}, proposer: &proposer{consensus: group},
					attempt: &seedAttempt{id: 1}, sources: &crosssite.Sources{IsPending: state.hasSource},
				}
				if state.hasDownNode {
					created.downNodes = []ids.NodeID{ids.NewNodeID(site, 1)}
				}
				return created
			}
			a := newSeeder(ids.SiteA, test.a)
			newSeeder(ids.SiteB, test.b).handleCall(&Call{SeedRequest: &SeedRequest{}}, func(reply *Reply) { a.startShard(reply.Sources) })
			a.proposer.inFlight[0].callbacks[0](nil)

			recovery := a.proposer.inFlight[1].command.Seed.Header.Protocol.Recovery
			require.Equal(t, test.expectedOwnHold, recovery.OwnHold)
			require.Equal(t, test.expectedPeerHold, recovery.PeerHold)
		})
	}
}

func TestSeedingWaitsForTheNodeThatMayHaveALostTakeover(t *testing.T) {
	for index, test := range []struct {
		downNodes           []ids.NodeID
		takeoverPosition    uint64
		isRecoveryRequested bool
	}{{[]ids.NodeID{1}, 0, false}, {nil, 0, false}, {[]ids.NodeID{1}, 2, false}, {[]ids.NodeID{1}, 0, true}} {
		group := &emptyGroup{isRecoveryRequested: test.isRecoveryRequested}
		s := &seeder{
			environment: group, machine: &machine{header: &Header{}}, proposer: &proposer{consensus: group}, attempt: &seedAttempt{id: 1},
			sources: &crosssite.Sources{TakeoverPosition: test.takeoverPosition}, downNodes: test.downNodes, hasLostTakeover: true,
		}
		s.startSeeding(&Report{})
		require.Equal(t, index == 0, len(s.proposer.inFlight) == 0, "%+v", test)
	}
}

// manualPeerGroup leaves the clock and the replies of the peer to the test.
type manualPeerGroup struct {
	emptyGroup
	currentTime time.Time
	calls       []*Call
	callbacks   []func(*Reply, error)
}

func (g *manualPeerGroup) GetTime() time.Time        { return g.currentTime }
func (*manualPeerGroup) ScheduleFlush(time.Duration) {}
func (*manualPeerGroup) IsPeerSiteGone() bool        { return false }
func (g *manualPeerGroup) CallPeer(call *Call, _ time.Duration, done func(*Reply, error)) {
	g.calls, g.callbacks = append(g.calls, call), append(g.callbacks, done)
}

func TestSeedingKeepsItsCursorAndSnapshotWhileAPageIsLate(t *testing.T) {
	group, cursor := &manualPeerGroup{currentTime: time.Now()}, []byte("cursor")
	attempt := &seedAttempt{id: 7, keepAliveTime: group.currentTime.Add(seedKeepAliveInterval)}
	s := &seeder{environment: group, machine: &machine{header: &Header{}}, attempt: attempt}
	s.requestPage(cursor)
	for index := range 2 * maxPageFailures {
		group.callbacks[index](nil, os.ErrDeadlineExceeded)
		require.Same(t, attempt, s.attempt)
		group.currentTime = group.currentTime.Add(seedRetryDelay)
		s.flushWork()
		require.Equal(t, cursor, group.calls[index+1].SeedPageRequest.Cursor)
	}

	group.calls, group.currentTime = nil, group.currentTime.Add(seedKeepAliveInterval)
	s.flushWork()
	require.Len(t, group.calls, 1)
	source := newSitePair(t).groups[ids.SiteA].replicas[0].leader.source
	source.machine.seedSnapshot.id = attempt.id
	source.handleSeedRequest(group.calls[0].SeedRequest, func(reply *Reply) { require.True(t, reply.IsRefused) })
	require.Equal(t, source.now.Add(seedIdleTimeout), source.machine.seedSnapshot.expiry)
}
