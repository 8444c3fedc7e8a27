package shard

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/domain/custody"
	"serafin.example/store/internal/domain/envelope"
)

func TestRetentionAfterDisputedCompletionStartsWithTheUndisputedTime(t *testing.T) {
	for name, dispute := range map[string]struct{ lag, lead time.Duration }{
		"witness ahead": {0, 24 * time.Hour}, "site started alone": {time.Duration(time.Now().UnixNano()), 0},
	} {
		t.Run(name, func(t *testing.T) {
			p := newDisputedPair(t)
			trueTime, key := p.now, ids.EnvelopeKey(newLifecycleAppend(0, 0).EnvelopeKey)
			p.groups[ids.SiteB].replicas[0].machine.options.Clocks = p.groups[ids.SiteA].replicas[0].machine.options.Clocks
			p.now, p.lag, p.lead = trueTime.Add(-24*time.Hour), dispute.lag, dispute.lead
			submitOperation := func(operation *Operation) []*Result {
				return p.submitCall(ids.SiteA, mustEncode(&Call{Operations: &Operations{TimeoutMilliseconds: 60_000, Operations: []*Operation{operation}}}))
			}
			subject := GetTenantSubject(key.GetTenant())
			submitOperation(&Operation{Kind: OperationKind_OPERATION_KIND_MERGE, EnvelopeKey: subject[:], MergeRequest: &MergeRequest{
				Action: MergeAction_MERGE_ACTION_JOIN_CUSTODY, Custody: &custody.Policy{Restrictions: []*custody.Restriction{{RetentionMicroseconds: time.Hour.Microseconds(), PlacedRevision: 1}}},
			}})
			for stepIndex := range lifecycleLength {
				require.NotNil(t, p.submitCall(ids.SiteA, encodeWriteCall(newLifecycleAppend(0, stepIndex)))[0].Receipt)
			}
			requireRetained := func(now time.Time) {
				for site, group := range p.groups {
					m := group.replicas[0].machine
					require.NotNil(t, m.checkRetention(m.histories.getHistory(key), now.UnixMicro()), "site %d", site)
				}
			}
			requireRetained(trueTime.Add(48 * time.Hour))

			p.now, p.groups[ids.SiteA].frozenTime = trueTime, trueTime.Add(retentionStartScanInterval)
			p.endDispute()
			requireRetained(trueTime.Add(59 * time.Minute))
			purge := &Operation{Kind: OperationKind_OPERATION_KIND_PURGE, EnvelopeKey: key[:]}
			require.True(t, problem.HasCode(submitOperation(purge)[0].GetError(), problem.Retained))
			p.now = trueTime.Add(time.Hour)
			submitOperation(purge)
			require.True(t, p.getEnvelope().isPurgeOrdered())
			for _, group := range p.groups {
				group.replicas[0].machine.storage.Scan(makeUnknownStartKey(key), append(makeUnknownStartKey(key), 0), func(key, _ []byte) bool {
					t.Errorf("the index still has the row %x", key)
					return false
				})
			}
		})
	}
}

func TestCreateWaitsOnlyIfADisputedTimeIsPastItsExpiry(t *testing.T) {
	p := newDisputedPair(t)
	trueTime := p.now
	submitCreate := func(envelopeNumber int, lifetime time.Duration) []*Result {
		create := newLifecycleAppend(envelopeNumber, 0)
		create.Request.ExpiresAtUnixMicro = trueTime.Add(lifetime).UnixMicro()
		return p.submitCall(ids.SiteA, encodeWriteCall(create))
	}
	require.NotNil(t, submitCreate(1, 12*time.Hour)[0].Receipt)
	p.now, p.lag = trueTime.Add(24*time.Hour), 24*time.Hour
	require.NotNil(t, submitCreate(1, 12*time.Hour)[0].Receipt, "a repeat must not wait")
	require.NotNil(t, submitCreate(2, 25*time.Hour)[0].Receipt)
	require.Empty(t, submitCreate(0, 12*time.Hour))
	p.now = trueTime
	p.endDispute()
	require.NotNil(t, p.submitCall(ids.SiteA, encodeWriteCall(newLifecycleAppend(0, 1)))[0].Receipt)
	require.Equal(t, envelope.Status_STATUS_SENT, p.getEnvelope().state.GetStatus())
}

// The log never delivers the change of the policy that precedes the last step.
func TestExpressCopyDefersTheStartOfRetention(t *testing.T) {
	p := newDisputedPair(t)
	p.lead = 24 * time.Hour
	for stepIndex := range lifecycleLength {
		require.NotNil(t, p.submitCall(ids.SiteA, encodeWriteCall(newLifecycleAppend(0, stepIndex)))[0].Receipt)
	}
	home, completed := p.groups[ids.SiteA].replicas[0].leader, p.getEnvelope()
	steps := slices.Clone(completed.steps)
	for index := range steps {
		steps[index].location.Position += home.protocol.LogPosition // The peer has confirmed none of them.
	}
	request, end := home.express.buildPiece(completed.key, steps, 0)
	require.Equal(t, lifecycleLength, end)

	survivor := newMemoryMachine(ids.SiteB)
	survivor.header.ClusterVersion = uint32(clusterversion.CorrectedRules)
	survivor.commitCommand(&Command{ExpressCopies: []*ExpressCopy{request.Copy}})
	survivor.commitCommand(&Command{Reseed: &Reseed{}})
	require.Equal(t, envelope.Status_STATUS_COMPLETED, survivor.getFirstEnvelope().state.GetStatus())
	require.True(t, hasUnknownStart(survivor.readCustodyRow(completed.key).Policy), "retention counts from the disputed time of the step")
	require.NotNil(t, survivor.storage.Get(makeUnknownStartKey(completed.key)), "no leader would store the start")
}
