package config

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// FuzzReadCluster checks that an accepted topology file is unchanged by writing and reading it.
func FuzzReadCluster(f *testing.F) {
	f.Add([]byte(`{"format_version":1,"id":"c","shard_count":4,"gc_interval":"1h","file_grace_period":null,"witness":{"address":"w:1"},"nodes":[
		{"name":"a1","api_address":"a:1","peer_address":"a:2"},{"name":"a2","api_address":"a:3","peer_address":"a:4"},
		{"name":"a3","api_address":"a:5","peer_address":"a:6"},{"name":"b1","api_address":"b:1","peer_address":"b:2","rack":"r"},
		{"name":"b2","api_address":"b:3","peer_address":"b:4"},{"name":"b3","api_address":"b:5","peer_address":"b:6","remote_address":"c:1"}]}`))
	f.Add([]byte(`null`))
	directory := f.TempDir()
	f.Fuzz(func(t *testing.T, data []byte) {
		require.NoError(t, os.WriteFile(filepath.Join(directory, TopologyFileName), data, 0o600))
		cluster, err := ReadCluster(directory)
		if err != nil {
			return
		}
		require.NoError(t, WriteCluster(directory, cluster))
		reread, err := ReadCluster(directory)
		require.NoError(t, err)
		require.Equal(t, cluster, reread)
	})
}
