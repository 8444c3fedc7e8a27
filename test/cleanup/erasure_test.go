package cleanup

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/archive/objectstore"
	"serafin.example/store/internal/server/diagnostics"
	"serafin.example/store/test/scenario"
	"serafin.example/store/test/testcluster"
)

// TestNoDiskHasMarkersOfPurgedEnvelopes searches the whole directory of a local cluster, with its logs and archives, and a decrypted backup.
func TestNoDiskHasMarkersOfPurgedEnvelopes(t *testing.T) {
	s := scenario.Start(t, func(options *testcluster.Options) {
		options.ShardCount, options.ArchiveAfter, options.ReplaceAfter = 2, new(time.Duration), time.Hour
		options.FileGracePeriod, options.GCInterval, options.EraseWithin = time.Second, roundInterval, 6*time.Second
	})
	ctx, api := t.Context(), s.NewUnrecordedClient("b")
	repositoryPath, keyPath := filepath.Join(t.TempDir(), "repository"), filepath.Join(t.TempDir(), "backup.key")
	runBackupCommand := func(arguments ...string) {
		s.WaitUntil("backup "+arguments[0]+" succeeds", func() error {
			command := exec.CommandContext(ctx, testcluster.GetExecutable(t), append([]string{"backup", "--repository", repositoryPath, "--key-file", keyPath}, arguments...)...)
			if output, err := command.CombinedOutput(); err != nil {
				return fmt.Errorf("%w: %s", err, output)
			}
			return nil
		})
	}
	var envelopes []*scenario.MarkedEnvelopes
	for kind := range scenario.MarkedKindCount {
		marked, err := scenario.CreateMarkedEnvelopes(ctx, api, kind)
		require.NoError(t, err)
		envelopes = append(envelopes, marked)
	}
	searchDirectory := func(path string) map[string][]string {
		search := scenario.NewMarkerSearch(envelopes...)
		search.SearchFiles("", vfs.Default, filepath.Join(s.Directory, path))
		return search.Findings
	}
	searchRepository := func() map[string][]string {
		search := scenario.NewMarkerSearch(envelopes...)
		store, err := objectstore.Open(repositoryPath, "")
		require.NoError(t, err)
		require.NoError(t, search.SearchRepository(ctx, store, keyPath))
		return search.Findings
	}
	waitForMarkers := func(path string) {
		s.WaitUntil(path+" has markers", func() error {
			if len(searchDirectory(path)) == 0 {
				return fmt.Errorf("%s has none", path)
			}
			return nil
		})
	}
	runBackupCommand("init")
	runBackupCommand("run", "--dir", s.Directory)
	require.NotEmpty(t, searchRepository())
	for _, path := range []string{"archive/a", "archive/b", "data/a2", "data/b2"} {
		waitForMarkers(path)
	}

	// A killed run leaves such files.
	bundlePaths, err := filepath.Glob(filepath.Join(repositoryPath, "envelopes/*/*"+envelopes[0].IDs[0][1:]+"*/*"))
	require.NoError(t, err)
	unfinishedPaths := []string{filepath.Join(filepath.Dir(bundlePaths[0]), "1-unfinished~1"), filepath.Join(filepath.Dir(bundlePaths[0]), "4-unfinished~1")}
	for _, path := range unfinishedPaths {
		require.NoError(t, os.Link(bundlePaths[0], path))
	}

	s.InjectFaults("kill a2")
	for _, marked := range envelopes {
		require.NoError(t, marked.PurgeEnvelopes(ctx, api))
	}
	runBackupCommand("run", "--dir", s.Directory)
	runBackupCommand("prune", "--dir", s.Directory, "--keep-purged", "0s")
	require.Empty(t, searchRepository())
	for _, path := range unfinishedPaths {
		require.NoFileExists(t, path)
	}
	s.WaitForErasureReport("site a awaits its dead node", func(report *diagnostics.Report) bool {
		return report.Sites[0].Erasure != nil && report.Sites[0].Erasure.Obstacle == "node a2 is down"
	})
	require.NotEmpty(t, searchDirectory("data/a2"))

	s.InjectFaults("start a2")
	s.WaitForState("a", client.StateInSync)
	s.WaitUntilErasureIsReported()
	require.Empty(t, searchDirectory(""))
}
