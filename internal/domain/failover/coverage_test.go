package failover

import (
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
)

func TestDecideLevel(t *testing.T) {
	for name, test := range map[string]struct {
		mirror   Mirror
		grants   *GrantState
		expected CoverageLevel
	}{
		"closed grant":                 {Mirror{Closed: 2}, &GrantState{Granted: [2]uint64{2, 9}, Trust: TrustConfirmed}, CoverageProven},
		"open grant":                   {Mirror{Closed: 2}, &GrantState{Granted: [2]uint64{3, 0}, Trust: TrustConfirmed}, CoveragePartial},
		"open grant on an old witness": {Mirror{Closed: 2}, &GrantState{Granted: [2]uint64{3, 0}, Trust: TrustNone}, CoveragePartial},
		"silent witness":               {Mirror{Closed: 2}, nil, CoveragePartial},
		"empty witness":                {Mirror{Closed: 2}, &GrantState{Trust: TrustNone}, CoveragePartial},
		"restarted witness":            {Mirror{Closed: 2}, &GrantState{Trust: TrustDisk}, CoveragePresumed},
		"declared destroyed":           {Mirror{Closed: 2, IsDeclaredDestroyed: true}, nil, CoverageDeclared},
		"takeover":                     {Mirror{Closed: 2, HasTakeover: true}, nil, CoverageProven},
	} {
		require.Equal(t, test.expected, DecideCoverage(ids.SiteA, test.mirror, test.grants, 0), name)
	}
}

func TestUnfinishedDetachmentIsNotCovered(t *testing.T) {
	grants := &GrantState{Trust: TrustConfirmed}
	require.Equal(t, CoverageProven, DecideCoverage(ids.SiteA, Mirror{Closed: 2}, grants, 2))
	require.Equal(t, CoverageDetached, DecideCoverage(ids.SiteA, Mirror{Closed: 2, HasTakeover: true}, grants, 3))
	require.Equal(t, CoveragePartial, DecideCoverage(ids.SiteA, Mirror{Closed: 2, IsOpen: true}, grants, 0))
}

func TestLaggingReplicaDoesNotHideOpenMirror(t *testing.T) {
	grants := &GrantState{Trust: TrustConfirmed}
	require.Equal(t, CoveragePartial, CombineMirrors(ids.SiteA, []Mirror{{Closed: 1}, {Closed: 2}, {Closed: 2, IsOpen: true}}, grants, 0))
	require.Equal(t, CoverageProven, CombineMirrors(ids.SiteA, []Mirror{{Closed: 2, IsOpen: true}, {Closed: 3}}, grants, 0))
}

func TestWitnessWithAnEarlierQueryProvesNoCoverage(t *testing.T) {
	grants := &GrantState{Trust: TrustConfirmed, QueryNumber: 5}
	require.Equal(t, CoverageProven, CombineMirrors(ids.SiteA, []Mirror{{QueryNumber: 4}, {QueryNumber: 5}}, grants, 0))
	require.Equal(t, CoveragePartial, CombineMirrors(ids.SiteA, []Mirror{{QueryNumber: 5}, {QueryNumber: 6}}, grants, 0))
}
