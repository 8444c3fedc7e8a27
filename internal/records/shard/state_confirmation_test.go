package shard

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/domain/envelope"
)

// startCall returns a function that returns the leader's reply, or nil until there is one.
func (g *instantGroup) startCall(call *Call) (getReply func() *Reply) {
	var answer *Reply
	g.postEvent(func() { g.replicas[0].HandleCall(call, false, func(reply *Reply) { answer = reply }) })
	g.pair.runEvents()
	return func() *Reply { return answer }
}

func (g *instantGroup) completeConfirmations() {
	for _, done := range g.deferredConfirmations {
		g.postEvent(done)
	}
	g.defersConfirmations, g.deferredConfirmations = false, nil
	g.pair.runEvents()
}

// newGroupWithUnconfirmedCreate returns a detached group whose leader alone is known to have applied the create of envelope 1.
func newGroupWithUnconfirmedCreate(t *testing.T) (group *instantGroup, getReply func() *Reply) {
	group = newDetachedGroup(t)
	group.pair.storesAllRows, group.defersConfirmations = true, true
	return group, group.startCall(decodeCall(encodeWriteCall(newLifecycleAppend(1, 0))))
}

func TestDetachedLeaderAnswersOnlyFromAConfirmedState(t *testing.T) {
	tenant, create := ids.NewTenant("demo"), newLifecycleAppend(1, 0)
	newCall := func(message *Operation) *Call {
		return &Call{Operations: &Operations{TimeoutMilliseconds: 60_000, Operations: []*Operation{message}}}
	}
	for name, test := range map[string]struct {
		call        *Call
		showsCreate func(*Reply) bool
	}{
		"repeat": {decodeCall(encodeWriteCall(create)), func(r *Reply) bool { return r.Results[0].Receipt != nil }},
		"read": {
			newCall(&Operation{Kind: OperationKind_OPERATION_KIND_READ, EnvelopeKey: create.EnvelopeKey}),
			func(r *Reply) bool { return r.Results[0].Record != nil },
		},
		"list": {
			newCall(&Operation{Kind: OperationKind_OPERATION_KIND_LIST, ListQuery: &ListQuery{
				Tenant: tenant[:], Term: new(envelope.Term)[:], Limit: 1, AfterPosition: new(ListPosition)[:], BeforePosition: bytes.Repeat([]byte{0xff}, ListPositionLength),
			}}),
			func(r *Reply) bool { return len(r.Results[0].ListPage.GetItems()) == 1 },
		},
		"feed": {
			&Call{FeedRequest: &FeedRequest{Tenant: tenant[:], AfterPositions: []uint64{0, 0}, Limit: 1}},
			func(r *Reply) bool { return len(r.FeedPage.GetEvents()) == 1 },
		},
	} {
		t.Run(name, func(t *testing.T) {
			group, getCreateReply := newGroupWithUnconfirmedCreate(t)
			getReply := group.startCall(test.call)
			require.Nil(t, getReply())
			require.Nil(t, getCreateReply())
			group.completeConfirmations()
			require.True(t, test.showsCreate(getReply()), getReply())
			require.NotNil(t, getCreateReply().Results[0].Receipt)
		})
	}
}

func TestUnconfirmedResultIsRetriedAtTheNextLeader(t *testing.T) {
	group, getReply := newGroupWithUnconfirmedCreate(t)
	group.replicas[0].SetLeader(false)
	result := getReply().Results[0]
	require.True(t, result.NeedsRetry && result.IsAmbiguous, result)
}

func TestFenceDuringAConfirmationRefusesTheReceipt(t *testing.T) {
	group, getReply := newGroupWithUnconfirmedCreate(t)
	group.isFenced = true
	group.completeConfirmations()
	require.EqualValues(t, problem.ReasonOutcomeUnknown, getReply().Results[0].GetProblem().GetReason())
}

func TestReturnedPeerReceivesOnlyConfirmedSteps(t *testing.T) {
	group, _ := newGroupWithUnconfirmedCreate(t)
	peerState := group.pair.groups[ids.SiteB].replicas[0].machine
	group.isPeerGone, group.frozenTime = false, group.frozenTime.Add(time.Second)
	commandCount := group.pair.commandCount
	getReply := group.startCall(decodeCall(encodeWriteCall(newLifecycleAppend(1, 0))))
	require.Equal(t, commandCount, group.pair.commandCount, "the peer has committed a shipment or an express copy")
	group.completeConfirmations()
	require.NotNil(t, getReply().Results[0].Receipt)
	require.Equal(t, group.replicas[0].machine.header.Protocol.LogPosition, peerState.header.Protocol.MirrorPosition)
}

func TestTwoSiteStepNeedsOneStateConfirmation(t *testing.T) {
	pair := newSitePair(t)
	home, mirror := pair.groups[ids.SiteA], pair.groups[ids.SiteB]
	home.defersConfirmations, mirror.defersConfirmations = true, true
	getReply := home.startCall(decodeCall(encodeWriteCall(newLifecycleAppend(0, 0))))
	require.Len(t, home.deferredConfirmations, 1)
	home.postEvent(home.deferredConfirmations[0])
	pair.runEvents()
	require.True(t, getReply().Results[0].Receipt.GetIsTwoSite())
	require.Len(t, home.deferredConfirmations, 1)
	require.Empty(t, mirror.deferredConfirmations)
}
