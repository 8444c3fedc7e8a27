package operator_test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/domain/keychange"
	"serafin.example/store/test/knownbug"
	"serafin.example/store/test/testcluster"
)

func TestRetirementCoversKeysThatAnEarlierReleaseReplaced(t *testing.T) {
	knownbug.AllowFailure(t, "EE7", "expected: 401")
	f := startFixture(t, testcluster.Options{ShardCount: 2})
	f.ApplyFaults("kill b")
	f.repeatSerafin("keys", "rotate-token-key", "--dir", f.Directory)
	missed := f.issueOperatorToken()
	f.repeatSerafin("keys", "rotate-token-key", "--dir", f.Directory)
	// The releases before e7c7479 did not write this file.
	require.NoError(t, os.Remove(filepath.Join(f.Directory, "config", "operator", "former-token-keys.json")))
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
