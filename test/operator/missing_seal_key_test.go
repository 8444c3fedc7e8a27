package operator_test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/domain/keychange"
	"serafin.example/store/internal/server/keyring"
	"serafin.example/store/test/testcluster"
)

func TestNodeWithoutTheSealKeyKeepsRunning(t *testing.T) {
	t.Parallel()
	f := startFixture(t, testcluster.Options{})
	f.repeatSerafin("keys", "rotate-seal-key", "--dir", f.Directory)
	f.ApplyFaults("kill a3")
	obstaclePath := filepath.Join(f.Directory, "data", "a3", keyring.FileName)
	require.NoError(t, os.Remove(obstaclePath))
	require.NoError(t, os.Remove(filepath.Join(f.Directory, "config", "a3", keyring.FileName)))
	f.ApplyFaults("kill b", "pause a1", "pause a2", "start a3")
	f.WaitUntil("a3 waits for the key changes", func() error {
		result, err := f.tryRequest("a3", http.MethodGet, keychange.Path, f.File.OperatorToken, "")
		if err == nil && !strings.Contains(result.body, "key changes") {
			return fmt.Errorf("the answer is %s", result.body)
		}
		return err
	})
	// a3 has read its keys. A directory in place of their file keeps it from storing, and so from using, the new key.
	require.NoError(t, os.MkdirAll(filepath.Join(obstaclePath, "entry"), 0o700))
	f.ApplyFaults("resume a1", "resume a2", "start b")
	f.WaitUntilHealthy()
	api := f.NewSiteClient("a")
	for index := range 40 {
		_, err := api.CreateEnvelope(t.Context(), client.CreateRequest{
			Title: "Lease", Documents: []client.File{client.NewFile("lease.pdf", fmt.Append(nil, index))},
			Parties: []client.Party{{ID: "p1", Name: "Signer", Email: "signer@example.com"}},
		})
		require.NoError(t, err)
	}
	// A node with a blocked replica does not answer the query for the status.
	f.WaitForStatus("a", "a3 answers, and its replicas are behind", func(status client.SiteStatus) bool { return status.NodesUp == 3 && status.UnderReplicated > 0 })
	require.NoError(t, os.RemoveAll(obstaclePath))
	f.WaitUntilHealthy()
}
