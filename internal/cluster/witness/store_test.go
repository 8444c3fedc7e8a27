package witness

import (
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"
)

const testDirectory, testClusterID = "/witness", "test"

func openTestStore(t *testing.T, fileSystem vfs.FS) *store {
	opened, err := openStore(fileSystem, testDirectory, testClusterID)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, opened.close()) })
	return opened
}

func writeStoreFile(t *testing.T, fileSystem vfs.FS, content []byte) {
	file, err := fileSystem.Create(fileSystem.PathJoin(testDirectory, storeFileName), vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.Write(slices.Clone(content))
	require.NoError(t, err)
	require.NoError(t, file.Close())
}

func TestCrashAtEveryOperationKeepsSavedState(t *testing.T) {
	memory, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 0))
	var savedCounter uint64
	checkCrash := func() {
		for _, percent := range []int{0, 50, 100} {
			crashed := memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random})
			state, err := openTestStore(t, crashed).loadState(2)
			require.NoError(t, err)
			require.GreaterOrEqual(t, state.GetLedger().GetCounter(), savedCounter)
		}
	}
	disk := openTestStore(t, errorfs.Wrap(memory, errorfs.InjectorFunc(func(errorfs.Op) error {
		if t.Context().Err() == nil {
			checkCrash()
		}
		return nil
	})))
	ledger := newRecoveredLedger()
	for detachNumber := range uint64(10) {
		requestTakeover(ledger, siteA, detachNumber+1, 0)
		require.NoError(t, disk.saveState(ledger.GetState(), nil))
		savedCounter = ledger.GetCounter()
		checkCrash()
	}
}

func TestCorruptFileCountsAsEmpty(t *testing.T) {
	disk := openTestStore(t, vfs.NewMem())
	encoded, err := encodeStoreFile(&StoreFile{ClusterId: testClusterID, Ledger: newRecoveredLedger().GetState()})
	require.NoError(t, err)
	for index := range encoded {
		flipped := slices.Clone(encoded)
		flipped[index] ^= 1
		for _, content := range [][]byte{flipped, encoded[:index]} {
			writeStoreFile(t, disk.fileSystem, content)
			state, err := disk.loadState(2)
			require.NoError(t, err)
			require.Nil(t, state)
		}
	}
}

func TestForeignFileIsRefused(t *testing.T) {
	disk := openTestStore(t, vfs.NewMem())
	encoded, err := encodeStoreFile(&StoreFile{ClusterId: "other", Ledger: newRecoveredLedger().GetState()})
	require.NoError(t, err)
	writeStoreFile(t, disk.fileSystem, encoded)
	_, err = disk.loadState(2)
	require.ErrorContains(t, err, `belongs to cluster "other"`)

	binary.BigEndian.PutUint32(encoded[checksumSize:], storeFormatVersion+1)
	binary.BigEndian.PutUint64(encoded, xxh3.Hash(encoded[checksumSize:]))
	writeStoreFile(t, disk.fileSystem, encoded)
	_, err = disk.loadState(2)
	require.ErrorContains(t, err, "format version 2")

	require.NoError(t, disk.saveState(newRecoveredLedger().GetState(), nil))
	_, err = disk.loadState(3)
	require.ErrorContains(t, err, "with 2 shards")

	_, err = openStore(disk.fileSystem, testDirectory, testClusterID)
	require.ErrorContains(t, err, "lock witness directory")
}

func FuzzDecodeStoreFile(f *testing.F) {
	encoded, err := encodeStoreFile(&StoreFile{Ledger: newRecoveredLedger().GetState()})
	require.NoError(f, err)
	f.Add(encoded[checksumSize:])
	f.Fuzz(func(_ *testing.T, content []byte) {
		if file, err := decodeStoreFile(append(binary.BigEndian.AppendUint64(nil, xxh3.Hash(content)), content...)); err == nil {
			NewLedger(len(file.Ledger.GetShards()), 1, file.Ledger).GetState()
		}
	})
}

func TestNewDirectoryAndItsAncestorsSurviveAPowerLoss(t *testing.T) {
	for _, directory := range []string{"/var/lib/witness", "/var/lib/witness/"} {
		memory := vfs.NewCrashableMem()
		opened, err := openStore(memory, directory, "test")
		require.NoError(t, err)
		_, err = memory.CrashClone(vfs.CrashCloneCfg{}).Stat(directory)
		require.NoError(t, errors.Join(err, opened.close()))
	}
}
