package versiontracker

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/base/ids"
)

const testClusterID = "test"

func openTracker(t *testing.T, directories ...string) *Tracker {
	tracker, err := Open(Options{ClusterID: testClusterID, Directories: directories})
	require.NoError(t, err)
	return tracker
}

func TestVersionOutlivesEitherDirectory(t *testing.T) {
	configDirectory, dataDirectory, wipedDirectory := t.TempDir(), t.TempDir(), t.TempDir()
	require.NoError(t, WriteFile(vfs.Default, dataDirectory, testClusterID, clusterversion.Minimum))
	tracker := openTracker(t, configDirectory, dataDirectory)
	require.Equal(t, clusterversion.Minimum, tracker.GetActive())
	require.NoError(t, errors.Join(tracker.RaiseVersion(clusterversion.Current), tracker.RaiseVersion(clusterversion.Initial)))
	require.Error(t, tracker.RaiseVersion(clusterversion.Current+1))
	for _, reopened := range []*Tracker{tracker, openTracker(t, dataDirectory), openTracker(t, configDirectory, wipedDirectory), openTracker(t, wipedDirectory)} {
		require.Equal(t, clusterversion.Current, reopened.GetActive())
	}
}

func TestOnlyAnIntactFileOfThisClusterBarsTheProgram(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, WriteFile(vfs.Default, directory, "other", clusterversion.Current+1))
	_, err := Open(Options{ClusterID: testClusterID, Directories: []string{directory}})
	require.ErrorContains(t, err, "the stored cluster version is 1")
	require.NoError(t, WriteFile(vfs.Default, directory, testClusterID, clusterversion.Current+1))
	_, err = Open(Options{ClusterID: testClusterID, Directories: []string{directory}})
	require.ErrorContains(t, err, "install a newer release")

	content, err := os.ReadFile(filepath.Join(directory, FileName))
	require.NoError(t, err)
	for offset := range content {
		content[offset] ^= 1
		_, err := decodeFile(content, testClusterID)
		require.Error(t, err, "bit flipped at offset %d", offset)
		content[offset] ^= 1
	}
}

func TestVersionRisesOnlyIfEveryMemberSupportsIt(t *testing.T) {
	a1, b1 := ids.NewNodeID(ids.SiteA, 1), ids.NewNodeID(ids.SiteB, 1)
	tracker, members, supported := &Tracker{}, []ids.NodeID{a1, b1, ids.Witness}, map[ids.NodeID]clusterversion.Version{a1: clusterversion.Current + 1, b1: clusterversion.Minimum}
	query := func(_ context.Context, member ids.NodeID) (clusterversion.Version, error) {
		if supported[member] == 0 {
			return 0, errors.New("the member is down")
		}
		return supported[member], nil
	}
	for _, blocker := range members[1:] {
		require.Equal(t, clusterversion.Minimum, tracker.pollMembers(t.Context(), members, query))
		require.Equal(t, blocker, tracker.GetBlocker())
		supported[blocker] = clusterversion.Current
	}
	supported[a1] = clusterversion.Minimum
	require.Equal(t, clusterversion.Minimum, tracker.pollMembers(t.Context(), members, query), "a1 was downgraded after its first answer")
	supported[a1] = clusterversion.Current + 1
	require.Equal(t, clusterversion.Current, tracker.pollMembers(t.Context(), members, query))
}

func FuzzDecodeFile(f *testing.F) {
	f.Add([]byte(`{"cluster_id":"test","cluster_version":3,"checksum":1}`))
	f.Fuzz(func(t *testing.T, content []byte) {
		if version, err := decodeFile(content, testClusterID); err != nil {
			require.Equal(t, clusterversion.Initial, version)
		}
	})
}
