package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/domain/envelope"
)

func (p *pebbleMachine) getDigest() uint64 { return (&Replica{machine: p.machine}).GetDigest() }

// newLimitedMachine has committed the current version, with maxViewVersion as its only unusual limit.
func newLimitedMachine(t *testing.T, maxViewVersion uint32) *pebbleMachine {
	p, limits := newKeyedMachine(t, newSealKey("key")), envelope.NewLimits(clusterversion.Current)
	require.Zero(t, p.getDigest())
	limits.MaxViewVersion = maxViewVersion
	p.applyCommand(&Command{ClusterVersion: uint32(clusterversion.Current), Limits: limits})
	return p
}

// completeEnvelope requests two views and two signatures, and returns the last step.
func (p *pebbleMachine) completeEnvelope() *envelope.Step {
	for stepIndex := range lifecycleLength {
		p.applyCommand(&Command{TimeUnixMicro: 1, Appends: []*Append{newLifecycleAppend(0, stepIndex)}})
	}
	return p.getLastStep(newLifecycleAppend(0, 0).EnvelopeKey)
}

func TestCommittedLimitsOverrideThoseOfTheProgram(t *testing.T) {
	require.EqualValues(t, lifecycleLength, newLimitedMachine(t, lifecycleLength).completeEnvelope().Version)
	require.EqualValues(t, lifecycleLength-1, newLimitedMachine(t, 2).completeEnvelope().Version)
}

func TestMachinesWithOneDifferentLimitHaveDifferentDigests(t *testing.T) {
	leader, equal, different := newLimitedMachine(t, lifecycleLength), newLimitedMachine(t, lifecycleLength), newLimitedMachine(t, 2)
	seal := leader.completeEnvelope().Seal
	require.Equal(t, seal, equal.completeEnvelope().Seal)
	require.NotEqual(t, seal, different.completeEnvelope().Seal)
	require.Equal(t, leader.getDigest(), equal.getDigest())

	// The difference must outlast equal headers, later commands and a restart.
	effectsHash := different.machine.header.EffectsHash
	different.machine.header = cloneMessage(leader.machine.header)
	different.machine.header.EffectsHash = effectsHash
	for _, p := range []*pebbleMachine{leader, equal, different} {
		p.applyCommand(&Command{})
	}
	for _, p := range []*pebbleMachine{equal, different} {
		var err error
		p.machine, err = loadMachine(p.machine.options, p)
		require.NoError(t, err)
	}
	require.Equal(t, leader.getDigest(), equal.getDigest())
	require.NotEqual(t, leader.getDigest(), different.getDigest())
}
