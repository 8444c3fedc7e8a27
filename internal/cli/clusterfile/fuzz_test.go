package clusterfile

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// FuzzRead checks that an accepted cluster file is unchanged by writing and reading it, and that its ca_pem never disables verification.
func FuzzRead(f *testing.F) {
	for _, seed := range []string{
		`{"tokens":{"demo":"t"},"operator_token":"o","ca_pem":"-----BEGIN CERTIFICATE-----\nAA==\n-----END CERTIFICATE-----\n","nodes":[{"name":"a1","site":"a","url":"https://a:1"}]}`,
		`{"nodes":[null]}`, `null`,
	} {
		f.Add([]byte(seed))
	}
	path := filepath.Join(f.TempDir(), Name)
	f.Fuzz(func(t *testing.T, data []byte) {
		require.NoError(t, os.WriteFile(path, data, 0o600))
		file, err := Read(path)
		if err != nil {
			return
		}
		require.True(t, json.Valid(data))
		if config, err := file.NewTLSConfig(); err == nil {
			require.True(t, !config.InsecureSkipVerify && (config.RootCAs == nil) == (file.CAPEM == ""))
		}
		require.NoError(t, file.Write(path))
		reread, err := Read(path)
		require.NoError(t, err)
		require.Equal(t, file, reread)
	})
}
