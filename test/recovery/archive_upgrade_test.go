package recovery

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/archive/sitearchive"
	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/cli/admin"
)

// Release 0.3 moves the archive of site b, and leaves a damaged bundle in the copy.
func TestUpgradeScrubsAnArchiveAndOutdatesItsFormerLocation(t *testing.T) {
	f := startRelease(t, clusterversion.ExtendedRules)
	abandoned, moved := t.TempDir(), filepath.Join(t.TempDir(), "moved")
	f.waitForCommand("archive", "attach", "b", "--location", abandoned, "--archive-after", "0s")
	f.signEnvelopes("a", f.createEnvelopes("a", 4), signerIDs...)
	f.waitForArchivedCount("b", 4)
	f.waitForCommand("archive", "audit", "b", "--scrub")
	require.NoError(t, os.CopyFS(moved, os.DirFS(abandoned)))
	f.waitForCommand("archive", "attach", "b", "--location", moved)
	bundlePaths, err := filepath.Glob(filepath.Join(moved, "*", "*", "*"))
	require.NoError(t, err)
	intact, err := os.ReadFile(bundlePaths[0])
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(bundlePaths[0], make([]byte, len(intact)), 0o600))

	f.launcher.SetExecutable(f.current, "a1", "a2", "a3", "b1", "b2", "b3", "witness")
	f.InjectFaults("stop a", "stop b", "stop witness", "start witness", "start a", "start b")
	f.waitForCurrentVersion()
	waitForContent := func(path, expected string) {
		f.WaitUntil(path+" has the expected content", func() error {
			content, err := os.ReadFile(path)
			if err == nil && !strings.Contains(string(content), expected) {
				return errors.New("it has not")
			}
			return err
		})
	}
	waitForContent(filepath.Join(moved, sitearchive.IdentityKey), "generation")
	waitForContent(bundlePaths[0], string(intact))
	f.WaitUntilHealthy()

	f.InjectFaults("wipe b", "start b")
	f.WaitUntilHealthy()
	operator, err := admin.NewArchiveOperator(f.File, "b", nil, io.Discard)
	require.NoError(t, err)
	f.WaitUntil("the archive is awaited", func() error {
		_, err := operator.GetStatus(t.Context())
		return err
	})
	f.WaitUntil("the abandoned location is refused", func() error {
		output, err := f.runCommand("archive", "attach", "b", "--location", abandoned)
		if require.Error(t, err); !strings.Contains(output, "from before its last move or upgrade") {
			return errors.New(output)
		}
		return nil
	})
	f.waitForCommand("archive", "attach", "b", "--location", moved, "--archive-after", "0s")
	f.waitForArchivedCount("b", 4)
}
