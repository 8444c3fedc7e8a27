package shard

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/envelope"
)

// forwardedMerge is a pair with envelope 0 at its home a, and a source that has two more steps.
type forwardedMerge struct {
	*sitePair
	sourceMachine *memoryMachine
	source        *history
	// requests holds the merges that site b has forwarded.
	requests []*MergeRequest
}

// newForwardedMerge calls modifyRequest on each merge before site a receives it.
func newForwardedMerge(t *testing.T, modifyRequest func(*MergeRequest)) *forwardedMerge {
	f := &forwardedMerge{sitePair: newSitePair(t)}
	f.storesAllRows = true
	create := newLifecycleAppend(0, 0)
	require.NotNil(t, f.submitCall(ids.SiteA, encodeWriteCall(create))[0].Receipt)
	source := newMemoryMachine(ids.SiteA)
	command := newLifecycleCommand(0, 0, 1, 2)
	command.TimeUnixMicro = f.getHistory(ids.SiteA).state.GetLastTime()
	source.commitCommand(command)
	f.sourceMachine, f.source = source, source.getFirstEnvelope()
	require.True(t, f.source.hasStep(1, f.getHistory(ids.SiteA).getLastHash()))
	f.groups[ids.SiteB].replicas[0].leader.environment = &doubtingGroup{instantGroup: f.groups[ids.SiteB], observeCall: func(call *Call) {
		for _, operation := range call.GetOperations().GetOperations() {
			f.requests = append(f.requests, cloneMessage(operation.MergeRequest))
			modifyRequest(operation.MergeRequest)
		}
	}}
	return f
}

func (f *forwardedMerge) getHistory(site ids.Site) *history {
	return f.groups[site].replicas[0].machine.histories.getHistory(ids.EnvelopeKey(newLifecycleAppend(0, 0).EnvelopeKey))
}

// submitMerge returns the number of steps in each forwarded request.
func (f *forwardedMerge) submitMerge(t *testing.T, action MergeAction) (stepCounts []int) {
	merge := &Operation{Kind: OperationKind_OPERATION_KIND_MERGE, EnvelopeKey: f.source.key[:], MergeRequest: &MergeRequest{Action: action, Steps: getEncodedSteps(f.source.steps)}}
	result := f.submitCall(ids.SiteB, mustEncode(&Call{Operations: &Operations{TimeoutMilliseconds: 60_000, Operations: []*Operation{merge}}}))[0]
	require.NotNil(t, result.MergeResult)
	require.False(t, result.MergeResult.NeedsAllSteps)
	for _, request := range f.requests {
		stepCounts = append(stepCounts, len(request.Steps))
	}
	return stepCounts
}

func TestForwardedMergeOmitsTheCommonSteps(t *testing.T) {
	f := newForwardedMerge(t, func(*MergeRequest) {})
	require.Equal(t, []int{2}, f.submitMerge(t, MergeAction_MERGE_ACTION_EXTEND))
	for _, site := range []ids.Site{ids.SiteA, ids.SiteB} {
		require.Equal(t, f.source.getLastHash(), f.getHistory(site).getLastHash())
	}
}

func TestForwardedForkOmitsTheCommonSteps(t *testing.T) {
	f := newForwardedMerge(t, func(*MergeRequest) {})
	action := newLifecycleAppend(0, 1)
	action.Request.RequestId[0]++
	require.NotNil(t, f.submitCall(ids.SiteA, encodeWriteCall(action))[0].Receipt)
	require.Equal(t, []int{2}, f.submitMerge(t, MergeAction_MERGE_ACTION_FORK))
	for _, group := range f.groups {
		require.True(t, group.replicas[0].machine.hasBranchStep(f.source.key, 3, f.source.getLastHash()))
	}
}

func TestForwardedMergeSendsAllStepsIfTheHomeLacksTheOmittedOnes(t *testing.T) {
	for name, modifyRequest := range map[string]func(*MergeRequest){
		"other hash":    func(r *MergeRequest) { r.LastOmittedHash = nil },
		"shorter chain": func(r *MergeRequest) { r.OmittedStepCount *= 9 },
		"gap":           func(r *MergeRequest) { r.Steps = r.Steps[r.OmittedStepCount:] },
	} {
		f := newForwardedMerge(t, modifyRequest)
		require.Equal(t, []int{2, 3}, f.submitMerge(t, MergeAction_MERGE_ACTION_EXTEND), name)
		require.Equal(t, f.source.getLastHash(), f.getHistory(ids.SiteA).getLastHash(), name)
	}
}

// addLargeSteps adds 40 steps of 50 KB to the source.
func (f *forwardedMerge) addLargeSteps() {
	for index := range byte(40) {
		command := newLifecycleCommand(0, 1)
		view := command.Appends[0].Request
		view.RequestId[0], view.Metadata = view.RequestId[0]+index+1, []*envelope.MetadataEntry{{Key: "m", Value: strings.Repeat("x", 50_000)}}
		f.sourceMachine.commitCommand(command)
	}
	f.source = f.sourceMachine.getFirstEnvelope()
}

func TestMergeCommandOmitsTheStepsOfTheLiveChain(t *testing.T) {
	f := newForwardedMerge(t, func(*MergeRequest) {})
	f.addLargeSteps()
	f.submitMerge(t, MergeAction_MERGE_ACTION_EXTEND)
	command := newLifecycleCommand(0, 1)
	command.Appends[0].Request.RequestId[1]++
	f.sourceMachine.commitCommand(command)
	f.source, f.maxCommandSize = f.sourceMachine.getFirstEnvelope(), 0
	f.submitMerge(t, MergeAction_MERGE_ACTION_EXTEND)
	require.Less(t, f.maxCommandSize, 10_000)
	require.EqualValues(t, 44, f.getHistory(ids.SiteA).getVersion())
}

func TestMergeCommandAppliesOnlyAfterItsOmittedSteps(t *testing.T) {
	source, _ := newMemoryPair()
	source.commitCommand(newLifecycleCommand(0, 1))
	shared, _ := newMemoryPair()
	shared.commitCommand(newLifecycleCommand(0, 1))
	source.commitCommand(newLifecycleCommand(0, 2))
	chain := source.getFirstEnvelope()
	for _, action := range []MergeAction{MergeAction_MERGE_ACTION_EXTEND, MergeAction_MERGE_ACTION_FORK} {
		request := shared.omitCommonSteps(chain.key, &MergeRequest{Action: action, Steps: getEncodedSteps(chain.steps)})
		require.Len(t, request.Steps, 1)
		for _, stepIndexes := range [][]int{{1}, nil, {2}} {
			live, _ := newMemoryPair()
			live.commitCommand(newLifecycleCommand(0, stepIndexes...))
			live.commitMerge(request)
			require.Equal(t, slices.Contains(stepIndexes, 1), live.isStepStored(live.getFirstEnvelope(), 3, chain.getLastHash()), "%s after steps %v", action, stepIndexes)
		}
	}
}

func TestForwardedMergeSendsManyMissingStepsInPieces(t *testing.T) {
	f := newForwardedMerge(t, func(*MergeRequest) {})
	f.addLargeSteps()
	f.submitMerge(t, MergeAction_MERGE_ACTION_EXTEND)
	require.EqualValues(t, 43, f.getHistory(ids.SiteA).getVersion())
	for _, request := range f.requests {
		require.Less(t, request.SizeVT(), 2*maxExpressPieceSize, "one request carries all missing steps")
	}
}

func TestEnvelopeIsPartialBetweenTwoPiecesOfAForwardedMerge(t *testing.T) {
	var awaitedVersions []uint32
	var f *forwardedMerge
	f = newForwardedMerge(t, func(*MergeRequest) {
		awaitedVersions = append(awaitedVersions, f.groups[ids.SiteA].replicas[0].machine.getAwaitedVersion(f.source.key))
	})
	f.addLargeSteps()
	f.submitMerge(t, MergeAction_MERGE_ACTION_EXTEND)
	require.Equal(t, []uint32{0, 43}, slices.Compact(awaitedVersions))
	for _, site := range []ids.Site{ids.SiteA, ids.SiteB} {
		require.Equal(t, f.source.getLastHash(), f.getHistory(site).getLastHash())
		require.Zero(t, f.groups[site].replicas[0].machine.getAwaitedVersion(f.source.key))
	}
}

func TestForwardedMergeEndsIfTheHomeHasAnotherStepThanAPiece(t *testing.T) {
	f := newForwardedMerge(t, func(*MergeRequest) {})
	f.addLargeSteps()
	action := newLifecycleAppend(0, 1)
	action.Request.RequestId[1]++
	require.NotNil(t, f.submitCall(ids.SiteA, encodeWriteCall(action))[0].Receipt)
	require.Len(t, f.submitMerge(t, MergeAction_MERGE_ACTION_EXTEND), 2)
	require.EqualValues(t, 2, f.getHistory(ids.SiteA).getVersion())
}
