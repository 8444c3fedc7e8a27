package datadir

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/disk/wal"
	"serafin.example/store/internal/recovery/quarantine"
)

// crashInterval is the mean number of operations per image.
var crashInterval = 3

type crashImage struct {
	memory       *vfs.MemFS
	acknowledged []string
	description  string
}

// crashingFS takes an image of the disk before random changes, with none, some or all of the unsynced data.
type crashingFS struct {
	vfs.FS
	memory *vfs.MemFS

	mutex        sync.Mutex
	acknowledged []string
	images       chan crashImage
}

// Link excludes CrashClone, with which MemFS.Link can deadlock.
func (c *crashingFS) Link(oldPath, path string) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.memory.Link(oldPath, path)
}

func (c *crashingFS) addAcknowledged(names []string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.acknowledged = slices.Concat(c.acknowledged, names)
}

// checkCrashes calls check with the images that are taken during run.
func checkCrashes(t *testing.T, memory *vfs.MemFS, seed uint64, run func(*crashingFS), check func(*testing.T, crashImage)) {
	random := rand.New(rand.NewPCG(seed, 1))
	c := &crashingFS{memory: memory, images: make(chan crashImage)}
	c.FS = errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		// Most operations are writes within a table or a log, which differ little from each other.
		isSampled := operation.Kind != errorfs.OpFileWrite && random.IntN(crashInterval) == 0 || random.IntN(7*crashInterval) == 0
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && isSampled && !t.Failed() {
			config := vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random}
			description := fmt.Sprintf("seed %d, %d%% of unsynced data, before operation %d on %s", seed, config.UnsyncedDataPercent, operation.Kind, operation.Path)
			c.images <- crashImage{memory.CrashClone(config), c.acknowledged, description}
		}
		return nil
	}))
	var checker sync.WaitGroup
	checker.Go(func() {
		for crashed := range c.images {
			t.Run("crash", func(t *testing.T) { check(t, crashed) })
		}
	})
	defer checker.Wait()
	defer close(c.images)
	run(c)
}

// ingestTable adds a command to group 0 as a snapshot does.
func ingestTable(t *testing.T, p *process) (name string) {
	name = "one1ingested"
	file, err := p.options.FS.Create(p.options.getPath("snapshots", "1.sst"), vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	table := sstable.NewWriter(objstorageprovider.NewFileWritable(file), sstable.WriterOptions{TableFormat: p.DB.TableFormat()})
	require.NoError(t, table.Set(append(p.host.GetGroup(0).GetKeyPrefix(), name...), []byte(name)))
	require.NoError(t, table.Close())
	require.NoError(t, p.DB.Ingest(t.Context(), []string{p.options.getPath("snapshots", "1.sst")}))
	return name
}

// A range deletion, with which every DB starts, must not hide the rows of a later snapshot.
func TestSnapshotIsSalvagedWithoutManifest(t *testing.T) {
	memory := vfs.NewCrashableMem()
	var compactionMutex sync.Mutex
	p := openProcess(t, newOptions(errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpCreate && strings.Contains(operation.Path, dbName) && strings.HasSuffix(operation.Path, ".sst") {
			compactionMutex.Lock()
			defer compactionMutex.Unlock()
		}
		return nil
	})), dataPath), true)
	// The open snapshot keeps a compaction from dropping the deletion.
	defer p.DB.NewSnapshot().Close()
	require.NoError(t, p.DB.DeleteRange([]byte("g"), []byte("h"), nil))
	require.NoError(t, p.DB.Flush())
	compactionMutex.Lock()
	defer compactionMutex.Unlock()
	acknowledged := []string{ingestTable(t, p)}
	files := readImage(t, memory)
	maps.DeleteFunc(files, func(name string, _ []byte) bool { return strings.HasPrefix(name, "records/MANIFEST") })
	require.Equal(t, outcome{isQuarantined: true}, restartProcess(t, newOptions(files.createFS(t), dataPath), acknowledged, ""))
}

func TestCrashOrPowerLossIsNeverTakenForDamage(t *testing.T) {
	t.Parallel()
	for seed := range *seedCount {
		random := rand.New(rand.NewPCG(seed, 0))
		checkCrashes(t, vfs.NewCrashableMem(), seed, func(c *crashingFS) {
			// The second run reuses segments of the write-ahead log, and has commands that bypass it.
			for _, maxSize := range []int{10_000, wal.MaxPayloadSize * 9 / 8} {
				p := openProcess(t, newOptions(c, dataPath), true)
				for range 4 {
					for range 7 {
						c.addAcknowledged(p.commitCommands(random, 1, maxSize))
					}
					require.NoError(t, p.DB.Flush())
					p.releaseFlushedLogs()
				}
				ingestTable(t, p)
				require.NoError(t, p.DB.Compact(t.Context(), []byte("a"), []byte("z"), false))
				p.stop()
			}
		}, func(t *testing.T, crashed crashImage) {
			requireIntact(t, newOptions(crashed.memory, dataPath), crashed.acknowledged, crashed.description)
		})
	}
}

func TestCrashDuringQuarantineLosesNothing(t *testing.T) {
	t.Parallel()
	for seed := range *seedCount {
		own := recordHistory(t, rand.New(rand.NewPCG(seed, 0)), "one", 1)
		// Only the zeros after the last record are cut off.
		files := own.killed.replaceFile(logName, own.killed[logName][:len(own.killed[logName])-1])
		checkCrashes(t, files.createFS(t), seed, func(c *crashingFS) {
			openProcess(t, newOptions(c, dataPath), false).stop()
		}, func(t *testing.T, crashed crashImage) {
			result := restartProcess(t, newOptions(crashed.memory, dataPath), own.acknowledged, crashed.description)
			require.True(t, result.isQuarantined && result.lostCount == 0, "%s: %+v", crashed.description, result)
			store, err := quarantine.Open(crashed.memory, dataPath)
			require.NoError(t, err)
			require.False(t, store.HasUnreadableDisk(), crashed.description)
		})
	}
}
