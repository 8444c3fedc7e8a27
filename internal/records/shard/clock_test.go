package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/custody"
	"serafin.example/store/internal/domain/envelope"
)

// disputedPair is a pair whose leader at site a has the agreed time now, and the dispute lag and lead.
type disputedPair struct {
	*sitePair
	now       time.Time
	lag, lead time.Duration
}

func newDisputedPair(t *testing.T) *disputedPair {
	p := &disputedPair{sitePair: newSitePair(t), now: time.Now()}
	p.storesAllRows = true
	p.groups[ids.SiteA].frozenTime = p.now
	p.groups[ids.SiteA].replicas[0].machine.options.Clocks = Clocks{
		ReadAgreedTime: func() (time.Time, bool) { return p.now, true }, GetDispute: func() (lag, lead time.Duration) { return p.lag, p.lead },
	}
	return p
}

func (p *disputedPair) getEnvelope() *history {
	return p.groups[ids.SiteA].replicas[0].machine.histories.getHistory(ids.EnvelopeKey(newLifecycleAppend(0, 0).EnvelopeKey))
}

// endDispute resumes the parked operations.
func (p *disputedPair) endDispute() {
	group := p.groups[ids.SiteA]
	p.lag, p.lead, group.frozenTime = 0, 0, group.frozenTime.Add(retryDelay)
	group.postEvent(func() {})
	p.runEvents()
}

func TestDisputedExpiryNeitherExpiresNorAcceptsAnAction(t *testing.T) {
	for expectedType, testCase := range map[envelope.StepType]struct{ elapsed, lag, lead time.Duration }{
		envelope.StepType_STEP_TYPE_EXPIRE: {2 * time.Hour, 2 * time.Hour, 0},
		envelope.StepType_STEP_TYPE_VIEW:   {0, 0, 2 * time.Hour},
	} {
		p, create := newDisputedPair(t), newLifecycleAppend(0, 0)
		create.Request.ExpiresAtUnixMicro = p.now.Add(time.Hour).UnixMicro()
		require.NotNil(t, p.submitCall(ids.SiteA, encodeWriteCall(create))[0].Receipt)
		p.now, p.lag, p.lead = p.now.Add(testCase.elapsed), testCase.lag, testCase.lead
		require.Empty(t, p.submitCall(ids.SiteA, encodeWriteCall(newLifecycleAppend(0, 1))))
		require.EqualValues(t, 1, p.getEnvelope().getVersion())
		p.endDispute()
		require.Equal(t, expectedType, p.getEnvelope().getLastStep().stepType)
	}
}

func TestDisputedEndOfRetentionAllowsNoPurge(t *testing.T) {
	p := newDisputedPair(t)
	for stepIndex := range lifecycleLength {
		require.NotNil(t, p.submitCall(ids.SiteA, encodeWriteCall(newLifecycleAppend(0, stepIndex)))[0].Receipt)
	}
	key := p.getEnvelope().key
	submitOperation := func(operation *Operation) []*Result {
		return p.submitCall(ids.SiteA, mustEncode(&Call{Operations: &Operations{TimeoutMilliseconds: 60_000, Operations: []*Operation{operation}}}))
	}
	subject := GetTenantSubject(key.GetTenant())
	submitOperation(&Operation{Kind: OperationKind_OPERATION_KIND_MERGE, EnvelopeKey: subject[:], MergeRequest: &MergeRequest{
		Action: MergeAction_MERGE_ACTION_JOIN_CUSTODY, Custody: &custody.Policy{Restrictions: []*custody.Restriction{{RetentionMicroseconds: time.Hour.Microseconds(), PlacedRevision: 1}}},
	}})
	p.now, p.lag = p.now.Add(2*time.Hour), 2*time.Hour
	require.Empty(t, submitOperation(&Operation{Kind: OperationKind_OPERATION_KIND_PURGE, EnvelopeKey: key[:]}))
	require.False(t, p.getEnvelope().isPurgeOrdered())
	p.endDispute()
	require.True(t, p.getEnvelope().isPurgeOrdered())
}

func TestPurgeGetsNoDisputedTime(t *testing.T) {
	for name, dispute := range map[string]struct{ lag, lead time.Duration }{"earlier time": {lag: time.Hour}, "later time": {lead: time.Hour}} {
		t.Run(name, func(t *testing.T) {
			p := newDisputedPair(t)
			for stepIndex := range lifecycleLength {
				require.NotNil(t, p.submitCall(ids.SiteA, encodeWriteCall(newLifecycleAppend(0, stepIndex)))[0].Receipt)
			}
			key := p.getEnvelope().key
			p.lag, p.lead = dispute.lag, dispute.lead
			purge := &Operation{Kind: OperationKind_OPERATION_KIND_PURGE, EnvelopeKey: key[:]}
			require.Empty(t, p.submitCall(ids.SiteA, mustEncode(&Call{Operations: &Operations{TimeoutMilliseconds: 60_000, Operations: []*Operation{purge}}})))
			require.False(t, p.getEnvelope().isPurgeOrdered())
			p.endDispute()
			require.True(t, p.getEnvelope().isPurgeOrdered())
		})
	}
}

func TestPurgeOfForkGetsNoDisputedTime(t *testing.T) {
	p := newDisputedPair(t)
	for stepIndex := range lifecycleLength {
		require.NotNil(t, p.submitCall(ids.SiteA, encodeWriteCall(newLifecycleAppend(0, stepIndex)))[0].Receipt)
	}
	key, trueTime := p.getEnvelope().key, p.now.Add(time.Hour)
	submitMerge := func(request *MergeRequest) {
		operation := &Operation{Kind: OperationKind_OPERATION_KIND_MERGE, EnvelopeKey: key[:], MergeRequest: request}
		p.submitCall(ids.SiteA, mustEncode(&Call{Operations: &Operations{TimeoutMilliseconds: 60_000, Operations: []*Operation{operation}}}))
	}
	submitMerge(&MergeRequest{Action: MergeAction_MERGE_ACTION_FORK, Steps: [][]byte{mustEncode(newTombstone(nil, ids.SiteA, 0))}})
	p.lead = time.Hour
	submitMerge(&MergeRequest{Action: MergeAction_MERGE_ACTION_RESOLVE})
	require.False(t, p.getEnvelope().isPurgeOrdered())
	p.now = trueTime
	p.endDispute()
	purges, _ := scanChanges(p.groups[ids.SiteA].replicas[0].machine.storage, nil, [2]uint64{}, true)
	require.Len(t, purges, 1)
	require.Equal(t, trueTime.UnixMicro(), purges[0].Tombstone.PurgeTimeUnixMicro)
}
