package operator_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/keyring"
	"serafin.example/store/test/testcluster"
)

func TestNodeWithoutTheSealKeyKeepsRunning(t *testing.T) {
	t.Parallel()
	f := startFixture(t, testcluster.Options{})
	// A directory in place of the file keeps a3 from storing, and so from using, the new key.
	obstaclePath := filepath.Join(f.Directory, "data", "a3", keyring.FileName)
	require.NoError(t, os.RemoveAll(obstaclePath))
	require.NoError(t, os.MkdirAll(filepath.Join(obstaclePath, "entry"), 0o700))
	f.repeatSerafin("keys", "rotate-seal-key", "--dir", f.Directory)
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
