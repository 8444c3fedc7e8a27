package datadir

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/atomicfile"
)

func runUnpaced(step func() error) error { return step() }

func findFilesWithKey(t *testing.T, p *process, key []byte) (found []string) {
	names, err := p.options.FS.List(p.options.getPath(dbName))
	require.NoError(t, err)
	for _, name := range names {
		if content, _ := atomicfile.ReadFile(p.options.FS, p.options.getPath(dbName, name)); bytes.Contains(content, key) {
			found = append(found, name)
		}
	}
	return found
}

func TestErasureRemovesDeletedKeysFromTheManifests(t *testing.T) {
	p, key := openProcess(t, newOptions(vfs.NewMem(), dataPath), true), []byte("z hash of an address")
	defer p.stop()
	require.NoError(t, p.DB.Set(key, nil, pebble.Sync))
	require.NoError(t, p.DB.Flush())
	require.Regexp(t, "MANIFEST", findFilesWithKey(t, p, key))
	require.NoError(t, p.DB.Delete(key, pebble.Sync))
	require.NoError(t, p.EraseDeletedRows(t.Context(), runUnpaced))
	require.Empty(t, findFilesWithKey(t, p, key))
}

func TestCrashDuringTheRotationOfManifestsIsNotTakenForDamage(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 0))
	checkCrashes(t, vfs.NewCrashableMem(), 1, func(c *crashingFS) {
		p := openProcess(t, newOptions(c, dataPath), true)
		c.addAcknowledged(p.commitCommands(random, 5, 1000))
		require.NoError(t, p.EraseDeletedRows(t.Context(), runUnpaced))
		p.stop()
	}, func(t *testing.T, crashed crashImage) {
		requireIntact(t, newOptions(crashed.memory, dataPath), crashed.acknowledged, crashed.description)
	})
}
