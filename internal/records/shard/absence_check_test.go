package shard

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/failover"
	"serafin.example/store/internal/records/crosssite"
)

// pendingCalls holds the callbacks of the calls to the peer and the witness.
type pendingCalls struct {
	*instantGroup
	peerCallbacks    []func(*Reply, error)
	witnessCallbacks []func(failover.GrantState, error)
}

func (p *pendingCalls) CallPeer(_ *Call, _ time.Duration, done func(*Reply, error)) {
	p.peerCallbacks = append(p.peerCallbacks, done)
}

func (p *pendingCalls) QueryGrants(done func(failover.GrantState, error)) {
	p.witnessCallbacks = append(p.witnessCallbacks, done)
}

// newLeaderWithPendingCalls returns a leader of site a, and a function that submits a key in doubt to it.
func newLeaderWithPendingCalls(t *testing.T) (l *leader, calls *pendingCalls, submitRepeat func()) {
	calls = &pendingCalls{instantGroup: newSitePair(t).groups[ids.SiteA]}
	l = calls.replicas[0].leader
	l.environment, l.machine.options.IsWitnessResponsive = calls, func() bool { return true }
	l.protocol.AppendMarker(crosssite.MarkerKind_MARKER_KIND_DETACH)
	l.protocol.AppendMarker(crosssite.MarkerKind_MARKER_KIND_TAKEOVER)
	l.peer.isAbsent = true
	return l, calls, func() {
		call, _ := newCreateCall(ids.SiteB)
		l.handleCall(call, false, func(*Reply) {})
		l.operations.startAbsenceCheck()
	}
}

func TestKeyInDoubtNeedsAnAnswerOfTheWitnessThatFollowsItsArrival(t *testing.T) {
	for name, test := range map[string]struct {
		state         failover.GrantState
		err           error
		expectedCount int
	}{
		"gone":    {expectedCount: 1},
		"running": {state: failover.GrantState{MayPeerSiteRun: true}},
		"error":   {err: errors.New("timeout")},
	} {
		l, calls, submitRepeat := newLeaderWithPendingCalls(t)
		l.peer.goneTime = l.now
		submitRepeat()
		submitRepeat()
		require.Len(t, calls.witnessCallbacks, 1, name)
		calls.witnessCallbacks[0](test.state, test.err)
		require.Len(t, l.operations.appendQueue, test.expectedCount, name)
	}
}

func TestKeyInDoubtIsFreeOnlyIfTheAbsentGroupCannotHaveAcceptedIt(t *testing.T) {
	for name, test := range map[string]struct {
		reply         *Reply
		err           error
		expectedCount int
	}{
		"empty":                  {reply: &Reply{IsEmpty: true}, expectedCount: 1},
		"suspended and attached": {reply: &Reply{Report: &Report{IsSuspended: true}}, expectedCount: 1},
		"suspended and detached": {reply: &Reply{Report: &Report{IsSuspended: true, IsDetached: true}}},
		"error":                  {err: errors.New("timeout")},
	} {
		l, calls, submitRepeat := newLeaderWithPendingCalls(t)
		submitRepeat()
		calls.peerCallbacks[0](test.reply, test.err)
		require.Len(t, l.operations.appendQueue, test.expectedCount, name)
	}
}

func TestKeyInDoubtNeedsAProbeOfThePeerWhileTheWitnessIsSilent(t *testing.T) {
	for name, test := range map[string]struct {
		reply         *Reply
		err           error
		expectedCount int
	}{
		"unreachable": {err: errors.New("timeout"), expectedCount: 1},
		"empty":       {reply: &Reply{IsEmpty: true}, expectedCount: 1},
		"running":     {reply: &Reply{Report: &Report{IsDetached: true}}},
	} {
		l, calls, submitRepeat := newLeaderWithPendingCalls(t)
		l.peer.goneTime, l.machine.options.IsWitnessResponsive = l.now, func() bool { return false }
		submitRepeat()
		require.Empty(t, l.operations.appendQueue, name)
		calls.peerCallbacks[0](test.reply, test.err)
		require.Len(t, l.operations.appendQueue, test.expectedCount, name)
	}
}
