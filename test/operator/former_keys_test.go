package operator_test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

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
