package datadir

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/atomicfile"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/disk/inventory"
	"serafin.example/store/internal/disk/wal"
)

const dataPath = "/data"

// image holds the content of a data directory's files by relative path.
type image map[string][]byte

// readImage repeats the read until no flush, compaction or checkpoint has interfered.
func readImage(t *testing.T, memory *vfs.MemFS) (files image) {
	require.Eventually(t, func() bool {
		previous := files
		files = image{}
		for _, directory := range []string{"", dbName} {
			names, _ := memory.List(path.Join(dataPath, directory))
			for _, name := range names {
				if content, err := atomicfile.ReadFile(memory, path.Join(dataPath, directory, name)); err == nil {
					files[path.Join(directory, name)] = content
				}
			}
		}
		return maps.EqualFunc(previous, files, bytes.Equal)
	}, testTimeout, time.Millisecond)
	return files
}

func (files image) createFS(t *testing.T) *vfs.MemFS {
	memory := vfs.NewCrashableMem()
	for name, content := range files {
		require.NoError(t, atomicfile.CreateDirectory(memory, path.Dir(path.Join(dataPath, name))))
		require.NoError(t, atomicfile.ReplaceFile(memory, path.Join(dataPath, name), slices.Clone(content)))
	}
	return memory
}

// replaceFile returns a copy of the image, without the file if content is nil.
func (files image) replaceFile(name string, content []byte) image {
	changed := maps.Clone(files)
	if changed[name] = content; content == nil {
		delete(changed, name)
	}
	return changed
}

func (files image) replaceDB(other image) image {
	changed := image{logName: files[logName]}.replaceFile(inventoryName, files[inventoryName])
	for name, content := range other {
		if strings.HasPrefix(name, dbName) {
			changed[name] = content
		}
	}
	return changed
}

// diskHistory holds images of one node: after its first run, early in its second, and at the end of that.
type diskHistory struct {
	firstRun, early, killed, stopped image
	acknowledged                     []string
}

// recordHistory leaves commands in tables, in Pebble's log, and only in the write-ahead log.
func recordHistory(t *testing.T, random *rand.Rand, clusterID string, node ids.NodeID) (h diskHistory) {
	memory := vfs.NewCrashableMem()
	options := newOptions(memory, dataPath)
	options.ClusterID, options.Node = clusterID, node
	var p *process
	commitToDB := func() { h.acknowledged = append(h.acknowledged, p.commitToDB(random)...) }
	p = openProcess(t, options, true)
	commitToDB()
	p.stop()
	h.firstRun, p = readImage(t, memory), openProcess(t, options, true)
	commitToDB()
	h.early = readImage(t, memory)
	require.NoError(t, p.DB.Flush())
	for range 3 {
		commitToDB()
	}
	p.releaseFlushedLogs()
	p.Log.Append(wal.StreamPack, []byte("file"), func(err error) { p.failures <- err })
	require.NoError(t, receiveValue(t, p.failures))
	h.acknowledged = append(h.acknowledged, p.commitCommands(random, 10, 4000)...)
	h.killed = readImage(t, memory)
	p.stop()
	h.stopped = readImage(t, memory)
	return h
}

func flipBit(content []byte, offset, bit int) []byte {
	flipped := slices.Clone(content)
	flipped[offset] ^= 1 << bit
	return flipped
}

// listDamagedContents returns the damaged versions of a file by description. nil stands for its deletion.
func listDamagedContents(random *rand.Rand, name string, content []byte, others map[string]image) map[string][]byte {
	versions := map[string][]byte{"deleted": nil, "garbage appended": append(slices.Clone(content), "garbage"...)}
	if usedLength := len(strings.TrimRight(string(content), "\x00")); usedLength > 0 {
		for _, offset := range []int{0, 15, usedLength - 1, random.IntN(usedLength), random.IntN(usedLength), random.IntN(min(usedLength, 1024))} {
			versions[fmt.Sprintf("flipped at %d", offset)] = flipBit(content, offset%usedLength, random.IntN(8))
			versions[fmt.Sprintf("truncated at %d", offset)] = content[:offset%usedLength]
			zeroed := slices.Clone(content)
			clear(zeroed[offset&^511:])
			versions[fmt.Sprintf("zeroed from %d", offset&^511)] = zeroed
		}
	}
	for source, other := range others {
		for otherName, otherContent := range other {
			if kind := inventory.GetPebbleFileKind(path.Base(name)); otherName == name || kind != inventory.PebbleOther && kind == inventory.GetPebbleFileKind(path.Base(otherName)) {
				versions[fmt.Sprintf("replaced by %s of %s", otherName, source)] = otherContent
			}
		}
	}
	return versions
}

func TestDamageOfAnyFileIsHarmlessOrDetected(t *testing.T) {
	t.Parallel()
	for seed := range *seedCount {
		random := rand.New(rand.NewPCG(seed, 0))
		own := recordHistory(t, random, "one", 1)
		others := map[string]image{
			"the first run": own.firstRun, "an earlier moment": own.early,
			"another node": recordHistory(t, random, "one", 2).killed, "another cluster": recordHistory(t, random, "two", 1).killed,
		}
		for index, files := range []image{own.killed, own.stopped} {
			prefix := fmt.Sprintf("seed %d, %s", seed, []string{"killed", "stopped"}[index])
			requireIntact(t, newOptions(files.createFS(t), dataPath), own.acknowledged, prefix)
			for _, name := range slices.Sorted(maps.Keys(files)) {
				for damage, content := range listDamagedContents(random, name, files[name], others) {
					description := fmt.Sprintf("%s, %s %s", prefix, name, damage)
					result := restartProcess(t, newOptions(files.replaceFile(name, content).createFS(t), dataPath), own.acknowledged, description)
					t.Logf("%s: %+v", description, result)
					if holdsCommands := strings.HasSuffix(name, ".sst") || strings.HasSuffix(name, ".log") && index == 0; !holdsCommands {
						assert.Zero(t, result.lostCount, description)
					}
					assert.True(t, name == logName || result.packRecordCount == 1, "%s: the packs' record was not replayed", description)
				}
			}
			for source, other := range others {
				description := prefix + ", the DB of " + source
				assert.True(t, restartProcess(t, newOptions(files.replaceDB(other).createFS(t), dataPath), own.acknowledged, description).isQuarantined, description)
			}
			assert.True(t, restartProcess(t, newOptions(files.replaceDB(nil).createFS(t), dataPath), own.acknowledged, prefix+", no DB").isQuarantined)
		}
	}
}

func TestFlippedBitInHeaderOrInventoryIsHarmless(t *testing.T) {
	t.Parallel()
	own := recordHistory(t, rand.New(rand.NewPCG(0, 0)), "one", 1)
	for index := range 40 {
		for name, offset := range map[string]int{logName: index, inventoryName: 61 * index} {
			files := own.killed.replaceFile(name, flipBit(own.killed[name], offset, index%8))
			requireIntact(t, newOptions(files.createFS(t), dataPath), own.acknowledged, fmt.Sprintf("%s flipped at %d", name, offset))
		}
	}
}

// convertToRelease returns the files as release 05315de writes them.
func (files image) convertToRelease() image {
	log := slices.Clone(files[logName])
	clear(log[20:36])
	return files.replaceFile(logName, log).replaceFile(inventoryName, nil)
}

func TestDirectoryOfReleaseIsMigratedOrFoundDamaged(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(0, 0))
	own := recordHistory(t, random, "one", 1)
	files := own.killed.convertToRelease()
	options := newOptions(files.createFS(t), dataPath)
	requireIntact(t, options, own.acknowledged, "upgrade")
	requireIntact(t, options, own.acknowledged, "second start")
	requireIntact(t, newOptions(files.replaceFile(inventoryName, own.firstRun[inventoryName]).createFS(t), dataPath), own.acknowledged, "upgrade after a downgrade")

	log := files[logName]
	for damage, content := range map[string][]byte{
		"flipped salt": flipBit(log, 15, 0), "flipped version": flipBit(log, 11, 1), "deleted": nil, "empty": {}, "truncated": log[:8192],
		"foreign": recordHistory(t, random, "one", 2).killed.convertToRelease()[logName],
	} {
		result := restartProcess(t, newOptions(files.replaceFile(logName, content).createFS(t), dataPath), own.acknowledged, damage)
		require.True(t, result.isQuarantined, damage)
		require.True(t, result.lostCount == 0 || !strings.HasPrefix(damage, "flipped"), damage)
	}
	require.True(t, restartProcess(t, newOptions(files.replaceDB(nil).createFS(t), dataPath), own.acknowledged, "no DB").isQuarantined)
}

func TestForeignDirectoryIsRefusedUnchanged(t *testing.T) {
	t.Parallel()
	files := recordHistory(t, rand.New(rand.NewPCG(0, 0)), "one", 2).killed
	for _, testCase := range []struct {
		files               image
		clusterID, expected string
	}{
		{files, "one", "belongs to node a2, expected a1"},
		{files, "two", `belongs to another cluster, expected "two"`},
		{files.replaceFile(inventoryName, nil), "one", "belongs to node a2"},
		{files.replaceFile(logName, nil), "one", "belongs to node a2"},
		{files.convertToRelease(), "one", assert.AnError.Error()},
	} {
		memory := testCase.files.createFS(t)
		options := newOptions(memory, dataPath)
		options.ClusterID, options.CheckIdentity = testCase.clusterID, func(*pebble.DB) error { return assert.AnError }
		_, err := Open(options)
		require.ErrorIs(t, err, ErrForeign)
		require.ErrorContains(t, err, testCase.expected)
		require.True(t, maps.EqualFunc(testCase.files, readImage(t, memory), slices.Equal), "the directory was changed")
	}
}

// Any file starts with the 0 bytes that a new log has synced.
func TestForeignFileInPlaceOfUnsyncedLogIsNotReplayed(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(0, 0))
	var images [2]image
	var acknowledged []string
	for index := range images {
		memory := vfs.NewCrashableMem()
		options := newOptions(memory, dataPath)
		options.Node = ids.NodeID(index + 1)
		p := openProcess(t, options, true)
		names := p.commitToDB(random)
		require.NoError(t, p.DB.Flush())
		if index == 0 {
			acknowledged = names
		} else {
			p.commitToDB(random)
		}
		images[index] = readImage(t, memory)
	}
	const name = "records/000004.log"
	require.Contains(t, images[0], name)
	require.NotEmpty(t, images[1][name])
	require.Zero(t, restartProcess(t, newOptions(images[0].replaceFile(name, images[1][name]).createFS(t), dataPath), acknowledged, "").lostCount)
}
