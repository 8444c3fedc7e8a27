package membership

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/cluster/config"
)

// FuzzInstallDocument checks that a process can pass on whatever rosters it accepts.
func FuzzInstallDocument(f *testing.F) {
	f.Add([]byte(`{"format_version":1,"cluster_id":"c","sites":[{"version":2,"nodes":[{"name":"a4"}],"removed":["a1"]},{}]}`))
	f.Fuzz(func(t *testing.T, payload []byte) {
		first, err := Open(vfs.Default, &config.Cluster{ID: "c"})
		require.NoError(t, err)
		if _, err := first.installDocument(payload); err != nil {
			return
		}
		second, err := Open(vfs.Default, &config.Cluster{ID: "c"})
		require.NoError(t, err)
		_, err = second.installDocument(encodeDocument(first.newDocument(versions{})))
		require.NoError(t, err)
		require.Equal(t, first.GetAllNodeIDs(), second.GetAllNodeIDs())
		require.NotContains(t, second.GetAllNodeIDs(), ids.Witness)
	})
}
