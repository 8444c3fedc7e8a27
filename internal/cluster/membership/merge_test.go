package membership_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/cluster/config"
	"serafin.example/store/internal/cluster/membership"
)

func TestRosterOfARestoredMapUndoesNoChange(t *testing.T) {
	a3 := ids.NewNodeID(ids.SiteA, 3)
	current := membership.Roster{Version: 5, Nodes: []config.Node{{ID: a1}, {ID: a3}}, Removed: []ids.NodeID{a2}}
	beforeRemoval := membership.Roster{Version: 4, Nodes: []config.Node{{ID: a1}, {ID: a2}, {ID: a3}}}
	restored := membership.Roster{Version: 1 << 50, Nodes: []config.Node{{ID: a1}, {ID: a2}}}
	installRosters := func(rosters ...membership.Roster) membership.Roster {
		directory := openDirectory(t)
		for _, roster := range rosters {
			directory.InstallRoster(ids.SiteA, roster)
		}
		return *directory.GetRoster(ids.SiteA)
	}
	merged := installRosters(current, restored)
	require.Equal(t, current.Nodes, merged.Nodes)
	require.Equal(t, current.Removed, merged.Removed)
	require.Greater(t, merged.Version, restored.Version)
	require.Greater(t, merged.Version, installRosters(beforeRemoval, restored).Version)
	require.Equal(t, merged, installRosters(restored, current))
	require.Equal(t, merged, installRosters(merged, restored, current, beforeRemoval, merged))
}
