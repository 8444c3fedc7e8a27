package crosssite

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"serafin.example/store/internal/base/ids"
)

func TestMirrorFollowsTheOriginsDecision(t *testing.T) {
	const position, conflictPosition, takeoverPosition = 5, 8, 9
	for name, test := range map[string]struct {
		isSkipping       bool
		conflictPosition uint64
		peer             *Confirmation
		expected         CreateVerdict
	}{
		"no conflict":            {false, 0, nil, CreateKept},
		"conflict not ingested":  {false, conflictPosition, &Confirmation{MirrorPosition: conflictPosition - 1}, CreateUndecided},
		"withdrawn":              {false, conflictPosition, &Confirmation{MirrorPosition: conflictPosition, WithdrawnPositions: []uint64{position}}, CreateVoided},
		"withdrawn, then Detach": {true, 0, &Confirmation{WithdrawnPositions: []uint64{position}, KeptPosition: position + 1}, CreateVoided},
		"Detach before conflict": {false, conflictPosition, &Confirmation{KeptPosition: position + 1}, CreateKept},
		"abandoning Detach":      {false, conflictPosition, &Confirmation{DetachPosition: position + 1}, CreateKept},
		"Takeover not ingested":  {true, 0, &Confirmation{MirrorPosition: takeoverPosition - 1}, CreateUndecided},
		"Detach before Takeover": {true, 0, &Confirmation{MirrorPosition: takeoverPosition, KeptPosition: position + 1}, CreateKept},
		"forced Detach":          {true, 0, &Confirmation{MirrorPosition: takeoverPosition}, CreateVoided},
	} {
		s := &State{MirrorPosition: position - 1, IsSkipping: test.isSkipping, TakeoverPosition: takeoverPosition}
		assert.Equal(t, test.expected, s.JudgeCreate(test.peer, test.conflictPosition), name)
	}
}

func TestOnlyWithdrawableCreateIsFinalAfterDetach(t *testing.T) {
	s, evidence := &State{Site: uint32(ids.SiteB)}, Evidence{HaveIssuedLeasesExpired: true}
	earlier, create := StepLocation{Site: ids.SiteB, Position: s.AppendEntry()}, StepLocation{Site: ids.SiteB, Position: s.AppendEntry()}
	s.EnableWithdrawal()
	birth, action := Birth{ids.SiteB, create.Position}, StepLocation{Site: ids.SiteB, Position: s.AppendEntry()}
	assert.True(t, s.CanWithdraw(create))
	assert.False(t, s.CanWithdraw(earlier))
	assert.False(t, s.IsFinal(birth, create, evidence))

	s.AppendMarker(MarkerKind_MARKER_KIND_DETACH)
	assert.False(t, s.CanWithdraw(create))
	assert.True(t, s.IsFinal(birth, create, evidence))
	assert.False(t, s.IsFinal(birth, create, Evidence{}))
	assert.False(t, s.IsFinal(birth, action, evidence))
	assert.False(t, s.IsFinal(Birth{ids.SiteB, earlier.Position}, earlier, evidence))
}

func TestColdStartEndsPrecedence(t *testing.T) {
	s := &State{Site: uint32(ids.SiteA), Recovery: &Recovery{}}
	create := StepLocation{Site: ids.SiteA, Position: s.AppendEntry()}
	s.EnableWithdrawal()
	assert.True(t, s.CanYieldToPrecedence(create))
	s.startRun(1)
	assert.False(t, s.CanYieldToPrecedence(create))

	s.AppendMarker(MarkerKind_MARKER_KIND_DETACH)
	s.Recovery.Trust = Trust_TRUST_CONFIRMED
	assert.False(t, s.HasCreatePrecedence(), "the mirror may have forgotten a confirmation")
	s.Recovery.CompleteMirrorPosition = 0
	assert.True(t, s.HasCreatePrecedence())
}
