package operator_test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/cli/clusterfile"
	"serafin.example/store/internal/domain/keychange"
	"serafin.example/store/test/testcluster"
)

func TestRetirementCoversKeysThatAnEarlierReleaseReplaced(t *testing.T) {
	t.Parallel()
	f := startFixture(t, testcluster.Options{ShardCount: 2})
	f.ApplyFaults("kill b")
	f.repeatSerafin("keys", "rotate-token-key", "--dir", f.Directory)
	missed := f.issueOperatorToken()
	f.repeatSerafin("keys", "rotate-token-key", "--dir", f.Directory)
	// The directory then has no record of its rotations.
	for _, name := range []string{"former-token-keys.json", "token-key-sequence.json"} {
		require.NoError(t, os.RemoveAll(filepath.Join(f.Directory, "config", "operator", name)))
	}
	f.ApplyFaults("kill a", "start b")
	f.repeatSerafin("keys", "rotate-token-key", "--dir", f.Directory)
	f.waitForText("site a may still accept", func() string {
		_, err := f.trySerafin("keys", "retire-token-keys", "--dir", f.Directory)
		return fmt.Sprint(err)
	})
	f.ApplyFaults("start a")
	f.waitForTokenStatus(http.StatusOK, f.issueOperatorToken(), siteANodes)
	require.Equal(t, http.StatusUnauthorized, f.sendRequest("a1", http.MethodGet, keychange.Path, missed, "").status)
}

// copyOperatorDirectory returns the directory of a second operator machine.
func (f *fixture) copyOperatorDirectory() string {
	directory := f.t.TempDir()
	command{}.runProgram(f.t, "cp", "-a", filepath.Join(f.Directory, "config", "operator")+"/.", directory)
	command{}.runProgram(f.t, "cp", f.clusterPath, filepath.Join(directory, clusterfile.Name))
	return directory
}

func TestSecondOperatorDirectoryRetiresExactlyTheEarlierKeys(t *testing.T) {
	t.Parallel()
	f := startFixture(t, testcluster.Options{ShardCount: 2})
	secondDirectory := f.copyOperatorDirectory()
	retireKeys := func() string {
		_, err := f.trySerafin("keys", "retire-token-keys", "--dir", secondDirectory)
		return fmt.Sprint(err)
	}
	initial := f.issueOperatorToken()
	f.ApplyFaults("kill b", "cut a b")
	f.repeatSerafin("keys", "rotate-token-key", "--dir", f.Directory)
	missed := f.issueOperatorToken()
	// Site b then has more changes than site a, but not the newest key.
	f.ApplyFaults("kill a", "start b")
	for _, letter := range []string{"A", "B"} {
		f.waitForText("site a may still accept", func() string {
			_, err := f.trySerafin("token", "revoke", strings.Repeat(letter, 26), "--dir", secondDirectory)
			return fmt.Sprint(err)
		})
	}
	f.ApplyFaults("start a")
	f.waitForTokenStatus(http.StatusOK, missed, siteANodes)
	require.Contains(t, retireKeys(), "the directory is an outdated copy")

	f.ApplyFaults("kill a")
	f.repeatSerafin("keys", "rotate-token-key", "--dir", f.Directory)
	command{}.runProgram(t, "cp", filepath.Join(f.Directory, "config", "operator", "token-key.json"), secondDirectory)
	f.waitForText("site a may still accept", retireKeys)
	f.ApplyFaults("heal", "start a")
	f.waitForTokenStatus(http.StatusOK, f.issueOperatorToken(), siteANodes)
	f.waitForTokenStatus(http.StatusUnauthorized, initial, siteANodes)
	f.waitForTokenStatus(http.StatusUnauthorized, missed, siteANodes)
}
