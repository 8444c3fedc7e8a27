package injector

import (
	"maps"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/history"
	"serafin.example/store/internal/ids"
	"serafin.example/store/internal/pack"
)

func TestFileNeedsItsOwnRecordAndThatOfItsBase(t *testing.T) {
	const tenant = "demo"
	directory := t.TempDir()
	store, err := pack.Open(pack.Options{Directory: directory})
	require.NoError(t, err)
	versions := []history.TenantFile{{Tenant: tenant, File: history.NewFile(pack.MinBaseSize)}}
	for index := range 3 {
		base, file := versions[index], versions[index].AppendBytes(100)
		versions = append(versions, history.TenantFile{Tenant: tenant, File: file})
		key := ids.NewFileKey(ids.NewTenant(tenant), ids.Hash(file.Hash))
		if index == 1 {
			store.Put(key, file.GetContent(), time.Now(), func(_ bool, err error) { assert.NoError(t, err) })
			continue
		}
		_, err := store.PutDerived(key, ids.FileForm{BaseHash: ids.Hash(base.Hash), BaseSize: int64(base.Size)}, file.GetContent()[base.Size:], time.Now())
		require.NoError(t, err)
	}
	require.NoError(t, store.Close())
	paths, err := filepath.Glob(filepath.Join(directory, "log/*/*"))
	require.NoError(t, err)
	require.ElementsMatch(t, []client.Hash{versions[0].Hash, versions[1].Hash}, slices.Collect(maps.Keys(findFilesWithoutRecord(versions, paths))))
}
