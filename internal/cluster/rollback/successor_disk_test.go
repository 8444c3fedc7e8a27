package rollback

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/disk/anchor"
	"serafin.example/store/internal/net/transport/transporttest"
	"serafin.example/store/test/knownbug"
)

// runAtMapPosition runs a node without observers on disk, and returns the history of that run.
func runAtMapPosition(t *testing.T, disk fixedDisk, anchorPath string, position MapPosition) *History {
	network := transporttest.NewNetwork(t)
	require.NoError(t, network.StartTransport(ids.Witness).Close())
	endpoint, anchorFile := network.StartTransport(self), anchor.Open(anchorPath, self.String())
	defer anchorFile.Close()
	defer endpoint.Close()
	tracker, err := Open(Options{Anchor: anchorFile, Transport: endpoint, DB: disk.db, ShardCount: 2, GetMapPosition: func(uint64) MapPosition { return position }})
	require.NoError(t, err)
	tracker.SetNodes([]ids.NodeID{self}, nil)
	require.NoError(t, tracker.Start(disk))
	defer tracker.Close()
	tracker.RecordWrite(disk.GetDiskCounter())
	tracker.RecordMapPosition()
	return tracker.history
}

func TestDiskWithoutHistoryIsBehindUnlessItsSiteMapIsNewer(t *testing.T) {
	recorded := MapPosition{BootstrapID: 7, Version: 10}
	for name, test := range map[string]struct {
		storeID  uint64
		position MapPosition
		isBehind bool
	}{
		"successor":             {2, MapPosition{7, 11}, false},
		"predecessor":           {2, MapPosition{7, 9}, true},
		"same map":              {2, recorded, true},
		"other bootstrap":       {2, MapPosition{8, 11}, true},
		"unregistered":          {2, MapPosition{}, true},
		"copy of the same disk": {1, MapPosition{7, 11}, true},
	} {
		t.Run(name, func(t *testing.T) {
			anchorPath, disk := filepath.Join(t.TempDir(), "anchor"), newFixedDisk(t, test.storeID)
			runAtMapPosition(t, newFixedDisk(t, 1), anchorPath, recorded)
			require.Equal(t, test.isBehind, runAtMapPosition(t, disk, anchorPath, test.position).IsBehind)
			require.Equal(t, test.isBehind, runAtMapPosition(t, disk, anchorPath, MapPosition{7, 12}).IsBehind, "after a restart")
		})
	}
}

func TestOnlyLaterRunsOnOtherDisksConvictASuccessorDisk(t *testing.T) {
	anchorPath, disk := filepath.Join(t.TempDir(), "anchor"), newFixedDisk(t, 2)
	previousRun := runAtMapPosition(t, newFixedDisk(t, 1), anchorPath, MapPosition{7, 10}).Run
	history := runAtMapPosition(t, disk, anchorPath, MapPosition{7, 11})
	require.False(t, history.wasReplaced(previousRun))
	require.True(t, history.wasReplaced(previousRun+1))

	runAtMapPosition(t, newFixedDisk(t, 3), anchorPath, MapPosition{7, 12})
	require.True(t, runAtMapPosition(t, disk, anchorPath, MapPosition{7, 13}).IsBehind, "a disk with a history is ordered by its runs")
}

func TestMapPositionOfAnEarlierDiskProvesNothing(t *testing.T) {
	anchorPath := filepath.Join(t.TempDir(), "anchor")
	runAtMapPosition(t, newFixedDisk(t, 1), anchorPath, MapPosition{7, 10})
	runAtMapPosition(t, newFixedDisk(t, 3), anchorPath, MapPosition{})
	require.True(t, runAtMapPosition(t, newFixedDisk(t, 2), anchorPath, MapPosition{7, 11}).IsBehind)
}

// The anchors of fa3a08f and e7c7479 have no map position.
func TestSuccessorDiskIsNotBehindAnAnchorOfAnEarlierRelease(t *testing.T) {
	knownbug.ExpectFailure(t, "OU3")
	anchorPath := filepath.Join(t.TempDir(), "anchor")
	runAtMapPosition(t, newFixedDisk(t, 1), anchorPath, MapPosition{})
	require.False(t, runAtMapPosition(t, newFixedDisk(t, 2), anchorPath, MapPosition{7, 11}).IsBehind)
}
