package merge

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/domain/envelope"
	"serafin.example/store/internal/records/crosssite"
	"serafin.example/store/internal/records/shard"
)

func newRequestID(version byte) []byte { return bytes.Repeat([]byte{version}, 16) }

func newChain(finalities ...shard.Finality) shard.SourceChain {
	chain := shard.SourceChain{Finalities: finalities}
	for index := range byte(len(finalities)) {
		chain.Branch = append(chain.Branch, &shard.StoredStep{Step: &envelope.Step{Version: uint32(index + 1), Request: &envelope.Request{RequestId: newRequestID(index + 1)}}})
	}
	return chain
}

func TestDecideChain(t *testing.T) {
	const final, logged, tentative, voided = shard.FinalityFinal, shard.FinalityLogged, shard.FinalityTentative, shard.FinalityVoided
	unchanged, replaced, withLoss := ShardChanges{}, ShardChanges{IsReplaced: true}, ShardChanges{IsReplaced: true, HasNewLoss: true}
	salvaged, withdrawn := newChain(shard.FinalityUnlessVoided), &shard.Comparison{HasOtherId: true, IsCreateVoided: true}
	unserved := newChain(final)
	unserved.IsCreateUnserved = true
	row := newChain(tentative)
	row.Branch[0].Step.Request.IsBulk = true
	prefix := &shard.Comparison{CommonVersion: 1, StoredVersion: 1}
	differing := &shard.Comparison{CommonVersion: 1, StoredVersion: 1, LaterRequestIds: [][]byte{newRequestID(9)}}
	repeated := &shard.Comparison{CommonVersion: 1, StoredVersion: 1, LaterRequestIds: [][]byte{newRequestID(9), newRequestID(2)}}
	for name, test := range map[string]struct {
		chain             shard.SourceChain
		live              *shard.Comparison
		changes           ShardChanges
		expectedStepCount int
		expectsFork       bool
	}{
		"live is longer":                    {newChain(final), differing, withLoss, 0, false},
		"source is longer":                  {newChain(final, final, tentative), prefix, unchanged, 3, false},
		"unknown envelope":                  {newChain(tentative), &shard.Comparison{}, withLoss, 1, false},
		"row was never acknowledged":        {row, &shard.Comparison{}, replaced, 0, false},
		"row may have been acknowledged":    {row, &shard.Comparison{}, withLoss, 1, false},
		"purged envelope":                   {newChain(final, final), &shard.Comparison{IsPurged: true}, withLoss, 0, false},
		"voided step":                       {newChain(final, voided), prefix, withLoss, 0, false},
		"final step differs":                {newChain(final, final, tentative), differing, unchanged, 2, true},
		"final step was repeated":           {newChain(final, final), repeated, unchanged, 2, true},
		"branch is stored":                  {newChain(final, final), &shard.Comparison{CommonVersion: 1, StoredVersion: 2, LaterRequestIds: differing.LaterRequestIds}, withLoss, 0, false},
		"group has overwritten the entry":   {newChain(final, logged), differing, unchanged, 0, false},
		"lost group may have committed":     {newChain(final, logged), differing, replaced, 2, true},
		"peer never confirmed":              {newChain(final, tentative), differing, replaced, 0, false},
		"lost peer may have confirmed":      {newChain(final, tentative), differing, withLoss, 2, true},
		"logged step was repeated":          {newChain(final, logged), repeated, withLoss, 0, false},
		"create was repeated":               {newChain(logged), &shard.Comparison{HasOtherId: true}, unchanged, 0, false},
		"both sites may have acknowledged":  {newChain(logged), &shard.Comparison{HasOtherId: true}, withLoss, 1, false},
		"repeated create has a later step":  {newChain(logged, logged), &shard.Comparison{HasOtherId: true}, withLoss, 2, false},
		"salvaged create was withdrawn":     {salvaged, &shard.Comparison{HasOtherId: true}, replaced, 0, false},
		"salvaged create may be lost":       {salvaged, &shard.Comparison{HasOtherId: true}, withLoss, 1, false},
		"salvaged create has no other id":   {salvaged, &shard.Comparison{}, unchanged, 1, false},
		"salvaged create has a record":      {salvaged, withdrawn, withLoss, 0, false},
		"tentative create has a record":     {newChain(tentative), withdrawn, withLoss, 0, false},
		"logged create has a record":        {newChain(logged), withdrawn, ShardChanges{HasNewLoss: true}, 0, false},
		"old disks have written the record": {newChain(logged), withdrawn, replaced, 1, false},
		"final create overrides a record":   {newChain(final), withdrawn, withLoss, 1, false},
		"unserved create has a record":      {unserved, withdrawn, withLoss, 0, false},
		"unserved create has no record":     {unserved, &shard.Comparison{HasOtherId: true}, replaced, 1, false},
		"later step was voided too":         {newChain(tentative, voided), withdrawn, withLoss, 0, false},
		"later step overrides a record":     {newChain(logged, logged), withdrawn, withLoss, 2, false},
		"final create exists under two ids": {newChain(final), &shard.Comparison{HasOtherId: true}, unchanged, 1, false},
	} {
		stepCount, isFork := DecideChain(test.chain, test.live, test.changes)
		require.Equal(t, test.expectedStepCount, stepCount, name)
		require.Equal(t, test.expectsFork, isFork, name)
	}
}

func TestPurgeWinsOnlyOverItsOwnBranch(t *testing.T) {
	source := shard.SourceEnvelope{Tombstone: shard.Branch{{IsPurge: true}}, PurgeFinality: shard.FinalityFinal}
	events := []*shard.FeedRow{
		{Version: 1, Type: envelope.StepType_STEP_TYPE_CREATE, TimeUnixMicro: 10}, {Version: 2, Type: envelope.StepType_STEP_TYPE_VOID, TimeUnixMicro: 20}, {Version: 3},
	}
	request := decidePurge(source, events, &shard.Comparison{LaterRequestIds: make([][]byte, 1), LastTimeUnixMicro: 10}, ShardChanges{})
	require.Equal(t, shard.MergeAction_MERGE_ACTION_PURGE, request.Action)
	require.Len(t, request.FeedRows, 2)
	request = decidePurge(source, events, &shard.Comparison{LaterRequestIds: make([][]byte, 2), LastTimeUnixMicro: 21}, ShardChanges{})
	require.Equal(t, shard.MergeAction_MERGE_ACTION_FORK, request.Action)
	source.PurgeFinality = shard.FinalityTentative
	require.Nil(t, decidePurge(source, events, &shard.Comparison{}, ShardChanges{}))
}

func TestPurgeNeedsNoFeedRowsOfEarlierSteps(t *testing.T) {
	purge := &shard.FeedRow{Version: 3, PreviousTimeUnixMicro: 20}
	for name, test := range map[string]struct {
		purgeEvent *shard.FeedRow
		events     []*shard.FeedRow
	}{
		"feed row": {nil, []*shard.FeedRow{purge}}, "step row": {purge, nil}, "both rows": {purge, []*shard.FeedRow{purge}},
	} {
		source := shard.SourceEnvelope{Tombstone: shard.Branch{{IsPurge: true}}, PurgeFinality: shard.FinalityFinal, PurgeEvent: test.purgeEvent}
		planRequest := func(liveVersion int, lastTime int64) *shard.MergeRequest {
			return decidePurge(source, test.events, &shard.Comparison{LaterRequestIds: make([][]byte, liveVersion), LastTimeUnixMicro: lastTime}, ShardChanges{})
		}
		require.Equal(t, shard.MergeAction_MERGE_ACTION_PURGE, planRequest(2, 20).Action, name)
		require.Len(t, planRequest(2, 20).FeedRows, 1, name)
		for _, otherBranch := range []*shard.MergeRequest{planRequest(2, 21), planRequest(1, 20), planRequest(3, 20)} {
			require.Equal(t, shard.MergeAction_MERGE_ACTION_FORK, otherBranch.Action, name)
		}
	}
}

func TestNewestIntactSourceIsMergedFirst(t *testing.T) {
	older, newer := &crosssite.State{LogPosition: 1}, &crosssite.State{LogPosition: 2}
	ordered := []*shard.Source{
		{Node: 5, Protocol: new(crosssite.State).Reseed()}, {Node: 4, Protocol: older, LastTerm: 1},
		{Node: 2, Protocol: newer}, {Node: 3, Protocol: newer}, {Node: 1, Protocol: older}, {Node: 1, Protocol: newer, IsDamaged: true},
	}
	for index, source := range ordered {
		for otherIndex, other := range ordered {
			require.Equal(t, index < otherIndex, precedesSource(source, other))
		}
	}
}

func TestLoggedStepSurvivesAColdStartOnUnprovenDisks(t *testing.T) {
	source := &shard.Header{Protocol: &crosssite.State{}}
	for comparedCount, expectedStepCount := range map[int]int{1: 1, 2: 0} {
		live, findings := &crosssite.State{}, crosssite.Findings{Voters: crosssite.VoterCounts{Total: 3, Compared: comparedCount}}
		live.ApplyRecoveryChange(&crosssite.RecoveryChange{RunId: 7})
		live.ApplyRecoveryChange(&crosssite.RecoveryChange{MayLackCommits: findings.MayLackCommits()})
		changes := findShardChanges(source, &shard.Description{UnprovenRunId: live.Recovery.UnprovenRunId})
		stepCount, _ := DecideChain(newChain(shard.FinalityLogged), &shard.Comparison{HasOtherId: true}, changes)
		require.Equal(t, expectedStepCount, stepCount, "%d compared voters", comparedCount)
	}
}

func TestFinalStepsOfADamagedSourcePrecedeAllOtherSteps(t *testing.T) {
	finalOnly := PassPlan{NeedsSecondPass: true, IsFinalOnly: true}
	for damagedTerm, expected := range map[uint64]PassPlan{0: finalOnly, 4: finalOnly, 6: {NeedsSecondPass: true}} {
		sources := []shard.Source{{Node: 1, LastTerm: 5, Protocol: &crosssite.State{}}, {Node: 2, LastTerm: damagedTerm, IsDamaged: true}}
		require.Equal(t, PassPlan{}, PlanPass(&sources[1], sources[1:]), "the damaged source alone")
		require.Equal(t, finalOnly, PlanPass(&sources[0], sources), damagedTerm)
		sources[0].IsDeferred = true
		require.Equal(t, expected, PlanPass(&sources[1], sources), damagedTerm)
		sources[1].IsDeferred = true
		require.Equal(t, PassPlan{}, PlanPass(&sources[0], sources), damagedTerm)
	}
}

func TestExtensionKeepsTheKeyAndTheEventIDOnlyOfStepsThatMayBeAcknowledged(t *testing.T) {
	chain := newChain(shard.FinalityLogged, shard.FinalityLogged)
	chain.Branch[1].Position = 7
	for changes, expectedPosition := range map[ShardChanges]uint64{{}: 0, {IsReplaced: true}: 7, {HasNewLoss: true}: 7} {
		request, restored := newExtension(chain, 2, changes), &shard.StoredStep{}
		require.NoError(t, restored.UnmarshalVT(request.Steps[1]))
		require.Equal(t, expectedPosition, restored.Position)
		require.Equal(t, expectedPosition == 0, request.IsCreateUnacknowledged)
	}
}

func TestExtensionKeepsAnExtendedEventID(t *testing.T) {
	chain, restored := newChain(shard.FinalityLogged, shard.FinalityLogged), &shard.StoredStep{}
	chain.Branch[1].Position, chain.Branch[1].HasExtendedEventId = 7, true
	require.NoError(t, restored.UnmarshalVT(newExtension(chain, 2, ShardChanges{}).Steps[1]))
	require.EqualValues(t, 7, restored.Position)
}

func TestLossReportRestoresNoUncommittedPurgeOfAnIntactGroup(t *testing.T) {
	state := new(crosssite.State).Reseed()
	changes := ShardChanges{HasNewLoss: true, AreUnprovenRunsRecorded: true, Source: state}
	isRestored := func(site uint32, position uint64) bool {
		step := &shard.StoredStep{Position: position, Step: &envelope.Step{Site: site}}
		source := shard.SourceEnvelope{Tombstone: shard.Branch{{IsPurge: true}}, PurgeFinality: shard.FinalityTentative, PurgeStep: step}
		return decidePurge(source, nil, &shard.Comparison{}, changes) != nil
	}
	require.False(t, isRestored(state.Site, state.LogPosition))
	require.True(t, isRestored(1-state.Site, state.LogPosition), "mirrored purge")
	require.True(t, isRestored(state.Site, 1), "purge of an earlier group")
}
