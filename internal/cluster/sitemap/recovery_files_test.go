package sitemap

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/cluster/config"
	"serafin.example/store/internal/cluster/membership"
	"serafin.example/store/internal/domain/placement"
)

func TestRecoveryGivesUpOnlyRemovedMembers(t *testing.T) {
	for name, test := range map[string]struct {
		upNodes                        []ids.NodeID
		isRecoveryRequested, isGivenUp bool
	}{
		"all current members are up": {[]ids.NodeID{1, 2, 3, 6}, true, true},
		"a current member is down":   {[]ids.NodeID{1, 2, 3}, true, false},
		"no recovery is requested":   {[]ids.NodeID{1, 2, 3, 6}, false, false},
	} {
		input := newCopiedMove(switchedGroup, 4, 5)
		input.upNodes, input.isRecoveryRequested = test.upNodes, test.isRecoveryRequested
		input.current.findMember(6).IsDecommissioning = true
		input.roster = membership.Roster{Version: input.current.MembersVersion + 1, Nodes: []config.Node{{ID: 1}, {ID: 2}, {ID: 3}, {ID: 6}}, Removed: []ids.NodeID{4, 5}}
		for _, member := range planRepair(*input).Members {
			require.Equal(t, test.isGivenUp && (member.Node == 4 || member.Node == 5), member.AreFilesGivenUp, "%s: node %d", name, member.Node)
		}
	}
}

func TestRecoveryWaitsForFileGroupsWithoutAWriteQuorum(t *testing.T) {
	files := &placement.Files{Groups: []placement.FileGroup{{Nodes: []ids.NodeID{2, 1, 3}}, {Nodes: []ids.NodeID{1, 2, 3}}, {Nodes: []ids.NodeID{1, 2, 3, 4}}}}
	require.Contains(t, findFileQuorumWait(files, []ids.NodeID{3, 4, 5}), "2 file groups accept no upload until they have moved off nodes [a1 a2]")
	require.Empty(t, findFileQuorumWait(files, []ids.NodeID{2, 3}))
}

func TestMapThatMayBeAnOldCopyGivesUpNoFiles(t *testing.T) {
	record := newCopiedMove(switchedGroup, 4).current
	record.findMember(4).IsDecommissioning, record.findMember(4).AreFilesGivenUp = true, true
	for _, successor := range []*MapRecord{newMapAfterRestart(record, 1, time.Now(), 4), newRecoveredMap(record, nil, 2, time.Now(), 4)} {
		require.True(t, successor.findMember(4).IsDecommissioning)
		require.False(t, successor.findMember(4).AreFilesGivenUp)
	}
	require.False(t, newRecoveredMap(record, nil, 2, time.Now()).findMember(4).AreFilesGivenUp, "node 4 is not in removedNodes")
}

// The decommission was canceled in a map that only the lost voters held.
func TestBallotOnAnOldMapRevivesNoCanceledDecommission(t *testing.T) {
	oldCopy := newCopiedMove(switchedGroup, 4).current
	oldCopy.findMember(4).IsDecommissioning = true
	require.False(t, newRecoveredMap(oldCopy, nil, 2, time.Now()).findMember(4).IsDecommissioning)
}

// No disk is known to be old after a restore of whole machines, so the first map is that of a power loss.
func TestColdStartOnAnOldMapRevivesNoCanceledDecommission(t *testing.T) {
	oldCopy := newCopiedMove(switchedGroup, 4).current
	oldCopy.findMember(4).IsDecommissioning = true
	require.False(t, newMapAfterRestart(oldCopy, 1, time.Now()).findMember(4).IsDecommissioning)
}
