package coverage

import (
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/cluster/witness"
)

func TestDecideLevel(t *testing.T) {
	for name, test := range map[string]struct {
		mirror   Mirror
		grants   *witness.GrantState
		expected Level
	}{
		"closed grant":                 {Mirror{Closed: 2}, &witness.GrantState{Granted: [2]uint64{2, 9}, Trust: witness.TrustConfirmed}, LevelProven},
		"open grant":                   {Mirror{Closed: 2}, &witness.GrantState{Granted: [2]uint64{3, 0}, Trust: witness.TrustConfirmed}, LevelPartial},
		"open grant on an old witness": {Mirror{Closed: 2}, &witness.GrantState{Granted: [2]uint64{3, 0}, Trust: witness.TrustNone}, LevelPartial},
		"silent witness":               {Mirror{Closed: 2}, nil, LevelPartial},
		"empty witness":                {Mirror{Closed: 2}, &witness.GrantState{Trust: witness.TrustNone}, LevelPartial},
		"restarted witness":            {Mirror{Closed: 2}, &witness.GrantState{Trust: witness.TrustDisk}, LevelPresumed},
		"declared destroyed":           {Mirror{Closed: 2, IsDeclaredDestroyed: true}, nil, LevelDeclared},
		"takeover":                     {Mirror{Closed: 2, HasTakeover: true}, nil, LevelProven},
	} {
		require.Equal(t, test.expected, DecideLevel(ids.SiteA, test.mirror, test.grants, 0), name)
	}
}

func TestUnfinishedDetachmentIsNotCovered(t *testing.T) {
	grants := &witness.GrantState{Trust: witness.TrustConfirmed}
	require.Equal(t, LevelProven, DecideLevel(ids.SiteA, Mirror{Closed: 2}, grants, 2))
	require.Equal(t, LevelDetached, DecideLevel(ids.SiteA, Mirror{Closed: 2, HasTakeover: true}, grants, 3))
	require.Equal(t, LevelPartial, DecideLevel(ids.SiteA, Mirror{Closed: 2, IsOpen: true}, grants, 0))
}

func TestLaggingReplicaDoesNotHideOpenMirror(t *testing.T) {
	grants := &witness.GrantState{Trust: witness.TrustConfirmed}
	require.Equal(t, LevelPartial, combineMirrors(ids.SiteA, []Mirror{{Closed: 1}, {Closed: 2}, {Closed: 2, IsOpen: true}}, grants, 0))
	require.Equal(t, LevelProven, combineMirrors(ids.SiteA, []Mirror{{Closed: 2, IsOpen: true}, {Closed: 3}}, grants, 0))
}
