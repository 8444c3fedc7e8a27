package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/records/crosssite"
)

func TestReseedVoidsOnlyATentativeCreateThatAnExpressCopyReplaces(t *testing.T) {
	for name, test := range map[string]struct {
		voidsCreatesAfter        *uint64
		isAbandoned, expectsVoid bool
	}{
		"abandoned":                    {new(uint64(0)), true, true},
		"kept":                         {new(uint64(0)), false, false},
		"mirrored before the takeover": {new(uint64(1)), true, false},
		"no takeover without doubt":    {nil, true, false},
	} {
		t.Run(name, func(t *testing.T) {
			r := newCreateRace()
			copied := r.a.getFirstEnvelope()
			r.b.commitCommand(&Command{Transition: &Transition{MarkerKind: crosssite.MarkerKind_MARKER_KIND_DETACH, AbandonsCreates: test.isAbandoned}})
			r.b.commitCommand(&Command{ExpressCopies: []*ExpressCopy{
				{EnvelopeKey: copied.key[:], Steps: getEncodedSteps(copied.steps), Position: 1, VoidsCreatesAfter: test.voidsCreatesAfter},
			}})
			r.b.commitCommand(&Command{Reseed: &Reseed{}})
			require.True(t, readHistory(r.b.rows, copied.key).exists())
			require.Equal(t, test.expectsVoid, !readHistory(r.b.rows, r.loser.Key).exists())
			require.Equal(t, test.expectsVoid, r.b.reportsVoided(r.loser))
		})
	}
}

func TestPartialGrantExcludesAnEnvelopeWithASkippedStep(t *testing.T) {
	a := newMemoryMachine(ids.SiteA)
	a.commitCommand(newLifecycleCommand(0, 0, 1))
	a.commitCommand(newLifecycleCommand(1, 0))
	a.commitCommand(&Command{Transition: &Transition{MarkerKind: crosssite.MarkerKind_MARKER_KIND_DETACH}})
	a.commitCommand(&Command{Transition: &Transition{GrantDetachNumber: 1, PartialGrantPosition: new(uint64(0))}})
	granted := crosssite.Birth{Origin: ids.SiteA, Position: 3}
	require.False(t, a.header.Protocol.IsPrivate(a.getFirstEnvelope().getBirth()))
	require.True(t, a.header.Protocol.IsPrivate(granted))

	a.commitRecoveryChange(&crosssite.RecoveryChange{RunId: 1})
	a.commitRecoveryChange(&crosssite.RecoveryChange{Trust: new(crosssite.Trust_TRUST_PARTIAL)})
	require.True(t, a.header.Protocol.IsInDoubt(granted, false), "a missing voter may hold steps under the partial grant")
}
