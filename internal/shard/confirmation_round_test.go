package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/crosssite"
	"serafin.example/store/internal/ids"
)

func TestOverwrittenTailHoldsAShardOnlyIfItMayHaveBeenCommitted(t *testing.T) {
	proven, unproven := crosssite.VoterCounts{Total: 3, Compared: 3, TailCopies: 1}, crosssite.VoterCounts{Total: 3, Compared: 3, MayLackLastWrites: 2}
	tail := Source{IsTailCopy: true, Protocol: &crosssite.State{}}
	for name, test := range map[string]struct {
		voters      crosssite.VoterCounts
		sources     []Source
		expectsHold bool
	}{
		"proven disks":       {proven, []Source{tail}, false},
		"unproven disks":     {unproven, []Source{tail}, true},
		"one old disk":       {crosssite.VoterCounts{Total: 3, Compared: 2, Behind: 1, TailCopies: 1}, []Source{tail}, true},
		"one stale disk":     {crosssite.VoterCounts{Total: 3, Compared: 2, Stale: 1, TailCopies: 1}, []Source{tail}, true},
		"one damaged disk":   {crosssite.VoterCounts{Total: 3, Compared: 2, TailCopies: 1}, []Source{tail}, true},
		"one reboot":         {crosssite.VoterCounts{Total: 3, Compared: 3, MayBeRestored: 1, TailCopies: 1}, []Source{tail}, true},
		"second source":      {proven, []Source{tail, {Protocol: tail.Protocol}}, true},
		"unreadable copy":    {proven, []Source{{IsTailCopy: true}}, true},
		"other unproven run": {proven, []Source{{IsTailCopy: true, Protocol: &crosssite.State{Recovery: &crosssite.Recovery{UnprovenRunId: 7}}}}, true},
	} {
		l := newSitePair(t).groups[ids.SiteA].replicas[0].leader
		l.protocol.ApplyRecoveryChange(&crosssite.RecoveryChange{RunId: 1})
		inspection := &GroupInspection{Voters: test.voters, Sources: &crosssite.Sources{IsPending: true}, Replicas: test.sources}
		l.confirmer.rounds.current = &round{isPeerGone: true, inspection: inspection}
		l.confirmer.finishRound(l.confirmer.rounds.current)
		hold := l.protocol.DecideTrust(l.confirmer.rounds.findings).OwnHold
		require.Equal(t, test.expectsHold, hold != crosssite.Hold_HOLD_NONE, name)
	}
}
