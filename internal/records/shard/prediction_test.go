package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/envelope"
)

func getFirstEnvelope(m *machine) *history {
	return m.histories.getHistory(ids.EnvelopeKey(newLifecycleAppend(0, 0).EnvelopeKey))
}

// corruptLastTime changes the time, and so the hash, of the next step that m builds for envelope 0.
func corruptLastTime(m *machine) {
	target := getFirstEnvelope(m)
	step := mustDecode[StoredStep](target.steps[0].encoded).Step
	step.TimeUnixMicro += time.Hour.Microseconds()
	target.state = envelope.State{}
	panicOnError(target.state.ApplyStep(step))
}

func (g *instantGroup) listDivergedIndexes() (indexes []int) {
	for index, replica := range g.replicas {
		if replica.HasDiverged() {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// The replicas of a sitePair exchange no digests, like those of a leader that fails right after its answer.
func TestReplicaThatLacksAnAcknowledgedTwoSiteStepStops(t *testing.T) {
	view, create := newLifecycleAppend(0, 1), newLifecycleAppend(1, 0)
	for name, test := range map[string]struct {
		faultyIndex     int
		injectFault     func(*machine)
		requested       *Append
		expectedIndexes []int
	}{
		"leader computes another hash":   {0, corruptLastTime, view, []int{1, 2}},
		"follower computes another hash": {1, corruptLastTime, view, []int{1}},
		"follower rejects the request":   {1, func(m *machine) { m.header.Limits.MaxViewVersion = 1 }, view, []int{1}},
		"follower computes another id":   {2, func(m *machine) { m.options.ClusterID = "other" }, create, []int{2}},
	} {
		t.Run(name, func(t *testing.T) {
			group := newSitePair(t).groups[ids.SiteA]
			submitCreate(t, group, 0)
			test.injectFault(group.replicas[test.faultyIndex].machine)
			group.defersConfirmations = true
			require.True(t, group.pair.submitCall(group.site, encodeWriteCall(test.requested))[0].Receipt.GetIsTwoSite())
			require.Equal(t, test.expectedIndexes, group.listDivergedIndexes())
		})
	}
}

func TestDivergenceSurvivesARestart(t *testing.T) {
	sealer, err := envelope.NewSealer(newSealKey("key"))
	require.NoError(t, err)
	stored, create := newPebbleMachine(t, sealer), newLifecycleAppend(0, 0)
	stored.applyCommand(&Command{ClusterVersion: uint32(clusterversion.Current), Limits: envelope.NewLimits(clusterversion.Current)})
	command := &Command{Appends: []*Append{create}}
	stored.machine.predictStep(command, create, false)
	create.PredictedStepHash++
	stored.applyCommand(command)
	restarted, err := loadMachine(stored.machine.options, stored.machine.storage)
	require.NoError(t, err)
	require.True(t, (&Replica{machine: restarted}).HasDiverged())
}

func TestUnpredictedOutcomeIsConfirmedBeforeTheNextShipment(t *testing.T) {
	for name, test := range map[string]struct {
		isNewLeader bool
		appends     []*Append
	}{
		"two steps of one envelope": {false, []*Append{newLifecycleAppend(0, 1), newLifecycleAppend(0, 3)}},
		"request without a step":    {false, []*Append{newLifecycleAppend(0, 1), newLifecycleAppend(0, 1)}},
		"state of a new leader":     {true, []*Append{newLifecycleAppend(0, 1)}},
	} {
		t.Run(name, func(t *testing.T) {
			pair := newSitePair(t)
			group, peerState := pair.groups[ids.SiteA], pair.groups[ids.SiteB].replicas[0].machine
			submitCreate(t, group, 0)
			group.defersConfirmations = true
			if test.isNewLeader {
				group.replicas[0].SetLeader(true)
			}
			getReply := group.startCall(decodeCall(encodeWriteCall(test.appends...)))
			require.Nil(t, getReply())
			require.EqualValues(t, 1, getFirstEnvelope(peerState).getVersion())
			group.completeConfirmations()
			for _, result := range getReply().Results {
				require.True(t, result.Receipt.GetIsTwoSite(), result)
			}
			require.Empty(t, group.listDivergedIndexes())
		})
	}
}

func TestOutdatedPredictionStopsNoReplica(t *testing.T) {
	view, create := newLifecycleAppend(0, 1), newLifecycleAppend(1, 0)
	for name, test := range map[string]struct {
		requested   *Append
		changeState func(*machine)
	}{
		"id epoch":      {create, func(m *machine) { m.header.IdEpoch++ }},
		"id generation": {create, func(m *machine) { m.header.IdGeneration++ }},
		"limits":        {view, func(m *machine) { m.raiseVersion(m.header.ClusterVersion+1, &envelope.Limits{}) }},
		"voided create": {view, func(m *machine) { getFirstEnvelope(m).truncateSteps(0) }},
	} {
		t.Run(name, func(t *testing.T) {
			group := newSitePair(t).groups[ids.SiteA]
			submitCreate(t, group, 0)
			state := group.replicas[0].machine
			state.predictStep(&Command{}, test.requested, false)
			require.NotNil(t, state.verifyPrediction(test.requested, 0))
			test.changeState(state)
			require.Nil(t, state.verifyPrediction(test.requested, 0))
			require.Empty(t, group.listDivergedIndexes())
		})
	}
}

func TestOlderClusterVersionHasNoPredictions(t *testing.T) {
	state, create := newSitePairAtVersion(t, clusterversion.FinalRules).groups[ids.SiteA].replicas[0].machine, newLifecycleAppend(0, 0)
	state.predictStep(&Command{}, create, false)
	require.Zero(t, create.PredictedInputHash)
}
