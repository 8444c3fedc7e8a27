package operator_test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/dev/history"
	"serafin.example/store/internal/dev/history/injector"
	"serafin.example/store/internal/server/keyring"
	"serafin.example/store/test/testcluster"
)

// The subtests follow the two branches of the runbook's "Restored site" for snapshots that are the only copy.
func TestRestoreOfTheOnlyCopyRevivesNoRevokedToken(t *testing.T) {
	t.Parallel()
	for name, hasKeyChanges := range map[string]bool{"newest key changes": true, "rotation": false} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, testcluster.Options{})
			revoked, revokedID := f.issueToken()
			recorder, err := history.NewRecorder(t.Context(), f.File, 0)
			require.NoError(t, err)
			t.Cleanup(recorder.Close)
			faults := injector.New(f.Directory, recorder)
			require.NoError(t, faults.ApplyCommands(t.Context(), "snapshot a"))
			f.repeatSerafin("token", "revoke", revokedID, "--dir", f.Directory)
			getKeyChangesPath := func(node string) string { return filepath.Join(f.Directory, "config", node, keyring.FileName) }
			var keyChanges []byte
			f.WaitUntil("a1 has stored the revocation", func() (err error) {
				keyChanges, err = os.ReadFile(getKeyChangesPath("a1"))
				return err
			})

			require.NoError(t, faults.ApplyCommands(t.Context(), "kill a", "kill b", "rollback a"))
			for _, node := range siteANodes {
				require.NoError(t, os.RemoveAll(getKeyChangesPath(node)))
				if hasKeyChanges {
					require.NoError(t, os.WriteFile(getKeyChangesPath(node), keyChanges, 0o600))
				}
			}
			f.ApplyFaults("start a")
			if !hasKeyChanges {
				f.waitForTokenStatus(http.StatusForbidden, revoked, siteANodes)
				f.repeatSerafin("keys", "rotate-token-key", "--dir", f.Directory)
				f.waitForText("site b may still accept", func() string {
					_, err := f.trySerafin("keys", "retire-token-keys", "--dir", f.Directory)
					return fmt.Sprint(err)
				})
			}
			f.waitForTokenStatus(http.StatusOK, f.issueOperatorToken(), siteANodes)
			f.waitForTokenStatus(http.StatusUnauthorized, revoked, siteANodes)
		})
	}
}
