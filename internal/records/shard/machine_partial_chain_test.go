package shard

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/domain/envelope"
	"serafin.example/store/internal/records/crosssite"
)

const chainExpiryTime = 1000

// newSealedChain returns envelope 0, which was completed before chainExpiryTime.
func newSealedChain() *history {
	source, command := newMemoryMachine(ids.SiteA), newLifecycleCommand(0, 0, 1, 2, 3, 4)
	command.Appends[0].Request.ExpiresAtUnixMicro = chainExpiryTime
	source.commitCommand(command)
	return source.getFirstEnvelope()
}

func newExtendRequest(steps []historyStep) *MergeRequest {
	return &MergeRequest{Action: MergeAction_MERGE_ACTION_EXTEND, Steps: getEncodedSteps(steps)}
}

// splitRestoredChain restores chain at site a. Site b takes over after stepCount of its entries, and site a ingests that.
func splitRestoredChain(chain *history, stepCount uint64) (a, b *memoryMachine) {
	a, b = newMemoryMachine(ids.SiteA), newMemoryMachine(ids.SiteB)
	a.commitMerge(newExtendRequest(chain.steps))
	ingest := &Ingest{IsGated: true}
	for position := range stepCount {
		ingest.Records = append(ingest.Records, a.rows.Get(makeLogKey(position+1)))
	}
	b.commitCommand(&Command{Ingest: ingest})
	b.commitGrant(crosssite.MarkerKind_MARKER_KIND_TAKEOVER)
	a.ingestLog(b)
	return a, b
}

// commitAppend takes a request whose leader has found the files of all steps.
func (m *memoryMachine) commitAppend(request *envelope.Request, timeUnixMicro int64) {
	target := m.getFirstEnvelope()
	m.commitCommand(&Command{TimeUnixMicro: timeUnixMicro, Appends: []*Append{{EnvelopeKey: target.key[:], Request: request, CheckedVersion: target.getVersion()}}})
}

func requireAwaitedVersion(t *testing.T, expected uint32, sites ...*memoryMachine) {
	t.Helper()
	for _, m := range sites {
		key := m.getFirstEnvelope().key
		require.Equal(t, expected, m.getAwaitedVersion(key), "site %s", m.options.Site)
		require.Equal(t, expected != 0, m.checkUnblocked(key[:], nil) != nil, "site %s", m.options.Site)
		require.Equal(t, expected != 0, m.header.Forks.hasBlockedEnvelopes(), "site %s", m.options.Site)
	}
}

func TestTakeoverInsideARestoredChainNeitherExpiresNorSignsIt(t *testing.T) {
	chain := newSealedChain()
	for stepCount := uint32(1); stepCount < chain.getVersion(); stepCount++ {
		t.Run(fmt.Sprint(stepCount), func(t *testing.T) {
			a, b := splitRestoredChain(chain, uint64(stepCount))
			b.commitAppend(newLifecycleAppend(0, int(stepCount)).Request, 2)
			b.commitAppend(envelope.NewExpireRequest(), chainExpiryTime)
			require.Equal(t, stepCount, b.getFirstEnvelope().getVersion())
			requireAwaitedVersion(t, chain.getVersion(), a, b)

			// An older source does not end the wait.
			b.commitMerge(newExtendRequest(chain.steps[:len(chain.steps)-1]))
			a.ingestLog(b)
			requireAwaitedVersion(t, chain.getVersion(), a, b)

			b.commitMerge(newExtendRequest(chain.steps))
			a.ingestLog(b)
			requireAwaitedVersion(t, 0, a, b)
			require.Equal(t, chain.getLastHash(), a.getFirstEnvelope().getLastHash())
			require.False(t, b.header.Loss.IsPending())
		})
	}
}

func TestMergeOfAPartialChainStaysPartial(t *testing.T) {
	chain := newSealedChain()
	_, source := splitRestoredChain(chain, 2)
	live := newMemoryMachine(ids.SiteA)
	live.commitMerge(newExtendRequest(source.getFirstEnvelope().steps))
	requireAwaitedVersion(t, chain.getVersion(), live)
}

func TestResolutionOfAPartialChainReportsItsMissingSteps(t *testing.T) {
	a, b := splitRestoredChain(newSealedChain(), 2)
	b.commitMerge(&MergeRequest{Action: MergeAction_MERGE_ACTION_RESOLVE, LastHash: b.getFirstEnvelope().getLastHash()})
	b.commitAppend(newLifecycleAppend(0, 2).Request, 2)
	a.ingestLog(b)
	requireAwaitedVersion(t, 0, a, b)
	require.EqualValues(t, 3, a.getFirstEnvelope().getVersion())
	require.EqualValues(t, 3, b.header.Loss.GetLostStepCount())
}

func TestPartialChainIsNeitherReadNorListed(t *testing.T) {
	chain, pair := newSealedChain(), newSitePair(t)
	pair.storesAllRows = true
	_, source := splitRestoredChain(chain, 2)
	submitOperation := func(site ids.Site, operation *Operation) *Result {
		return pair.submitCall(site, mustEncode(&Call{Operations: &Operations{TimeoutMilliseconds: 60_000, Operations: []*Operation{operation}}}))[0]
	}
	tenant, term, end := chain.key.GetTenant(), chain.state.AppendTerms(nil)[0], GetListBoundary(0)
	query := &ListQuery{Tenant: tenant[:], Term: term[:], Limit: 10, AfterPosition: make([]byte, ListPositionLength), BeforePosition: end[:]}
	for _, steps := range [][]historyStep{source.getFirstEnvelope().steps, chain.steps} {
		submitOperation(ids.SiteA, &Operation{Kind: OperationKind_OPERATION_KIND_MERGE, EnvelopeKey: chain.key[:], MergeRequest: newExtendRequest(steps)})
		for site := range ids.Site(2) {
			read := submitOperation(site, &Operation{Kind: OperationKind_OPERATION_KIND_READ, EnvelopeKey: chain.key[:]})
			page := submitOperation(site, &Operation{Kind: OperationKind_OPERATION_KIND_LIST, ListQuery: query}).ListPage
			if len(steps) < len(chain.steps) {
				require.EqualValues(t, problem.ReasonEnvelopePartial, read.Problem.GetReason())
				require.True(t, page.IsIncomplete)
				require.Empty(t, page.Items)
			} else {
				require.Len(t, read.Record.GetSteps(), len(steps))
				require.False(t, page.IsIncomplete)
				require.Len(t, page.Items, 1)
			}
		}
	}
}
