package shard

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/records/crosssite"
)

func (m *memoryMachine) commitRecoveryChange(change *crosssite.RecoveryChange) {
	m.commitCommand(&Command{Recover: &Recover{Change: change}})
}

// confirmColdStart confirms a restarted group while its peer is silent: by `site recover` if isLossPossible, else by its counters.
func (m *memoryMachine) confirmColdStart(isLossPossible bool) {
	m.commitRecoveryChange(&crosssite.RecoveryChange{RunId: 1})
	m.commitRecoveryChange(&crosssite.RecoveryChange{Trust: new(crosssite.Trust_TRUST_CONFIRMED), IsLossPossible: isLossPossible})
}

// takeOverAfterColdStart leaves the same state whether or not the group had mirrored, and then forgotten, the rest of the peer's log.
func (m *memoryMachine) takeOverAfterColdStart(isLossPossible bool) {
	m.confirmColdStart(isLossPossible)
	m.commitGrant(crosssite.MarkerKind_MARKER_KIND_TAKEOVER)
}

// exchangeLogs lets site a ingest the Takeover of site b, and requires that both then agree on envelope 0.
func exchangeLogs(t *testing.T, a, b *memoryMachine) {
	t.Helper()
	require.Empty(t, b.findForgottenState(a.header), "the comparison must not detect the old disks")
	a.ingestLog(b)
	b.ingestLog(a)
	a.ingestLog(b)
	require.Equal(t, b.header.Protocol.LogPosition, a.header.Protocol.MirrorPosition)
	require.False(t, b.header.Protocol.IsSkipping)
	require.Equal(t, a.getFirstEnvelope(), b.getFirstEnvelope())
	require.Equal(t, a.header.Forks.GetOpenCount(), b.header.Forks.GetOpenCount())
	require.Empty(t, b.readRepeatedSteps(b.getFirstEnvelope().key))
}

func TestTakeoverAfterColdStartKeepsStepsWithUncommittedConfirmation(t *testing.T) {
	for variant := range 8 {
		isLossPossible, hasCreate, isPeerDetached := variant&1 != 0, variant&2 != 0, variant&4 != 0
		t.Run(fmt.Sprintf("isLossPossible=%t,hasCreate=%t,isPeerDetached=%t", isLossPossible, hasCreate, isPeerDetached), func(t *testing.T) {
			a, b := newMemoryMachine(ids.SiteA), newMemoryMachine(ids.SiteB)
			if a.commitCommand(newLifecycleCommand(0, 0)); hasCreate {
				b.ingestLog(a)
			}
			if a.commitCommand(newLifecycleCommand(0, 2, 4)); isPeerDetached {
				a.commitCommand(&Command{Transition: &Transition{MarkerKind: crosssite.MarkerKind_MARKER_KIND_DETACH}})
			}
			sealedHash := a.getFirstEnvelope().getLastHash()
			b.takeOverAfterColdStart(isLossPossible)
			exchangeLogs(t, a, b)
			require.Equal(t, sealedHash, b.getFirstEnvelope().getLastHash())
			require.Zero(t, b.header.Forks.GetOpenCount())
		})
	}
}

func TestSkippedStepForksOnlyAfterPossibleLossAndWithoutRepeat(t *testing.T) {
	for name, test := range map[string]struct {
		isLossPossible           bool
		skippedSteps, laterSteps []int
		expectsFork              bool
	}{
		"conflict":                 {true, []int{2, 4}, []int{1}, true},
		"conflict after a repeat":  {true, []int{2, 4}, []int{2}, true},
		"repeat":                   {true, []int{2}, []int{1, 2}, false},
		"disks proven by counters": {false, []int{2}, []int{1}, false},
	} {
		t.Run(name, func(t *testing.T) {
			a, b := newMemoryPair()
			a.commitCommand(newLifecycleCommand(0, test.skippedSteps...))
			b.takeOverAfterColdStart(test.isLossPossible)
			b.commitCommand(newLifecycleCommand(0, test.laterSteps...))
			skipped, later := a.getFirstEnvelope(), b.getFirstEnvelope()
			exchangeLogs(t, a, b)
			require.Equal(t, later.getLastHash(), a.getFirstEnvelope().getLastHash())
			require.Equal(t, test.expectsFork, a.isForked(skipped.key))
			for _, site := range []*memoryMachine{a, b} {
				_, hasBranch := site.findBranch(site.getFirstEnvelope(), skipped.getLastHash())
				require.Equal(t, test.expectsFork, hasBranch)
			}
		})
	}
}

func TestSkippedPurgeTakesEffectAfterPossibleLoss(t *testing.T) {
	for _, isLossPossible := range []bool{false, true} {
		a, b := newMemoryPair()
		a.commitCommand(newLifecycleCommand(0, 2, 4))
		a.commitCommand(&Command{Appends: []*Append{{EnvelopeKey: newLifecycleAppend(0, 0).EnvelopeKey, IsPurge: true}}})
		b.takeOverAfterColdStart(isLossPossible)
		exchangeLogs(t, a, b)
		require.Equal(t, isLossPossible, a.getFirstEnvelope().isPurged)
	}
}

func TestTakeoverIsDoubtfulUntilMirrorReachesComparedPosition(t *testing.T) {
	for comparedPosition, expectedVersion := range map[uint64]uint32{1: 1, 2: 2} {
		a, b := newMemoryPair()
		a.commitCommand(newLifecycleCommand(0, 2))
		b.confirmColdStart(false)
		b.commitRecoveryChange(&crosssite.RecoveryChange{IsCompared: true, PeerLogPosition: comparedPosition})
		b.commitGrant(crosssite.MarkerKind_MARKER_KIND_TAKEOVER)
		exchangeLogs(t, a, b)
		require.Equal(t, expectedVersion, a.getFirstEnvelope().getVersion())
		for _, site := range []*memoryMachine{a, b} {
			require.Equal(t, expectedVersion == 1, len(site.describeShard(nil).Takeovers) > 0, "a merge must treat the step as voided only if it was")
		}
	}
}

func TestRepeatedTakeoverAfterColdStartRestoresNoVoidedStep(t *testing.T) {
	a, b := newMemoryPair()
	a.commitCommand(newLifecycleCommand(0, 2))
	b.commitGrant(crosssite.MarkerKind_MARKER_KIND_TAKEOVER)
	b.takeOverAfterColdStart(true)
	exchangeLogs(t, a, b)
	require.EqualValues(t, 1, a.getFirstEnvelope().getVersion())
}

func TestDoubtfulTakeoverAwaitsSkippedStepsAndFilesBeforeResync(t *testing.T) {
	a, b := newMemoryPair()
	a.commitCommand(newLifecycleCommand(0, 2))
	b.takeOverAfterColdStart(false)
	a.ingestLog(b)
	b.commitCommand(&Command{ConfirmedPosition: a.header.Protocol.MirrorPosition, Ingest: &Ingest{PreviousPosition: 1, Records: [][]byte{a.rows.Get(makeLogKey(2))}}})
	require.EqualValues(t, 1, b.header.Protocol.MirrorPosition, "the step has not passed the gate")
	require.False(t, b.header.Protocol.CanAppendMarker(crosssite.MarkerKind_MARKER_KIND_RESYNC))
	b.ingestLog(a)
	require.NotNil(t, a.rows.Get(makeNumberedKey(prefixVoidedStep, 2)))
	b.commitCommand(&Command{Transition: &Transition{MarkerKind: crosssite.MarkerKind_MARKER_KIND_RESYNC}})
	a.ingestLog(b)
	require.Nil(t, a.rows.Get(makeNumberedKey(prefixVoidedStep, 2)))
}

func TestReseedRestoresStepsThatDoubtfulTakeoverHasVoided(t *testing.T) {
	a, b := newMemoryPair()
	a.commitCommand(newLifecycleCommand(0, 2, 4))
	sealedHash := a.getFirstEnvelope().getLastHash()
	b.takeOverAfterColdStart(false)
	a.ingestLog(b)
	b.ingestLog(a)
	a.commitCommand(&Command{ConfirmedPosition: b.header.Protocol.MirrorPosition})
	a.commitCommand(&Command{Reseed: &Reseed{}})
	require.Equal(t, sealedHash, a.getFirstEnvelope().getLastHash())
}

func TestExpressCopyAfterPossibleLossReplacesNoStep(t *testing.T) {
	a, b := newMemoryPair()
	a.commitCommand(newLifecycleCommand(0, 2))
	b.takeOverAfterColdStart(true)
	b.commitCommand(newLifecycleCommand(0, 1))
	own, copiedSteps := a.getFirstEnvelope(), getEncodedSteps(b.getFirstEnvelope().steps[1:])
	a.commitCommand(&Command{ExpressCopies: []*ExpressCopy{{EnvelopeKey: own.key[:], Steps: copiedSteps, Position: 3, TakeoverDoubt: b.header.Protocol.TakeoverDoubt}}})
	a.commitCommand(&Command{Reseed: &Reseed{}})
	require.Equal(t, own.getLastHash(), a.getFirstEnvelope().getLastHash())
	require.True(t, a.isForked(own.key))
}

func TestReseedIgnoresUnshippedTakeoverAfterPossibleLoss(t *testing.T) {
	a, b := newMemoryPair()
	a.commitCommand(newLifecycleCommand(0, 2))
	b.takeOverAfterColdStart(true)
	sources := &crosssite.Sources{}
	sources.AddReplica(b.header.Protocol)
	a.commitCommand(&Command{Reseed: &Reseed{PeerSources: sources}})
	require.EqualValues(t, 2, a.getFirstEnvelope().getVersion())
}
