package pack

import (
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/ids"
)

type derivedFile struct {
	testFile
	form ids.FileForm
}

func newDerivedFile(base testFile, seed, appendedSize int) derivedFile {
	return derivedFile{
		newFileFromData(slices.Concat(base.data, newTestFile(seed, appendedSize).data)),
		ids.FileForm{BaseHash: base.key.GetHash(), BaseSize: int64(len(base.data))},
	}
}

func storeDerived(s *Store, file derivedFile) error {
	_, err := s.PutDerived(file.key, file.form, file.data[file.form.BaseSize:], baseTime)
	return err
}

func requireForm(t *testing.T, s *Store, file testFile, expected ids.FileForm) {
	t.Helper()
	data, info, err := s.ReadChunk(file.key, 0)
	require.NoError(t, err)
	require.Equal(t, Info{Size: int64(len(file.data)), Form: expected, UploadTime: baseTime}, info)
	require.True(t, slices.Equal(file.data[expected.BaseSize:], data.Data))
	require.NoError(t, s.VerifyHash(file.key))
}

func requireDependents(t *testing.T, s *Store, base testFile, expected ...ids.FileKey) {
	t.Helper()
	dependents, err := s.ListDependents(base.key, 1000)
	require.NoError(t, err)
	require.ElementsMatch(t, expected, dependents)
	bases, err := s.ListBases(ids.FileKey{}, getLastKey(), 1000)
	require.NoError(t, err)
	require.True(t, len(expected) == 0 || slices.Contains(bases, base.key))
}

func TestFormsAndDependentsSurviveCompactionRestartsAndRebuilds(t *testing.T) {
	s, random := openTestStore(t, vfs.NewMem(), testDirectory, smallLimits), rand.New(rand.NewPCG(1, 0))
	base := newTestFile(0, MinBaseSize)
	var files []derivedFile
	for seed := range 12 {
		files = append(files, newDerivedFile(base, 1+seed, 1+seed*900))
	}
	expected := map[ids.FileKey]ids.FileForm{}
	for range 400 {
		file := files[random.IntN(len(files))]
		switch choice := random.IntN(20); {
		case choice < 8:
			require.NoError(t, storeDerived(s, file))
			if _, isHeld := expected[file.key]; !isHeld {
				expected[file.key] = file.form
			}
		case choice < 11:
			_, wasHeld := expected[file.key]
			isNew, err := storeFile(s, file.testFile, baseTime)
			require.NoError(t, err)
			require.Equal(t, !wasHeld, isNew)
			expected[file.key] = ids.FileForm{}
		case choice < 16:
			requireDelete(t, s, file.testFile, 1, afterAllUploads, true)
			delete(expected, file.key)
		case choice < 18:
			require.NoError(t, s.Compact(t.Context()))
		case choice < 19:
			s = reopenStore(t, s)
		default:
			s = reopenWithoutIndex(t, s)
		}
		requireModel(t, s, base, files, expected)
	}
}

func requireModel(t *testing.T, s *Store, base testFile, files []derivedFile, expected map[ids.FileKey]ids.FileForm) {
	t.Helper()
	var dependents []ids.FileKey
	for _, file := range files {
		form, isHeld := expected[file.key]
		if isHeld {
			requireForm(t, s, file.testFile, form)
		} else {
			requireAbsent(t, s, file.testFile)
		}
		if form.IsDerived() {
			dependents = append(dependents, file.key)
		}
	}
	requireDependents(t, s, base, dependents...)
	for _, file := range files {
		hasDerived := slices.ContainsFunc(dependents, func(key ids.FileKey) bool { return key.GetGroup() == file.key.GetGroup() })
		require.Equal(t, hasDerived, s.GetGroupSummary(file.key.GetGroup()).FormDigest != 0)
	}
}

func TestWholeCopyWinsInOneBatch(t *testing.T) {
	s, base := openTestStore(t, vfs.NewMem(), testDirectory, defaultLimits), newTestFile(0, MinBaseSize)
	var files []derivedFile
	var writes sync.WaitGroup
	for seed := range 100 {
		file := newDerivedFile(base, 1+seed, 100)
		files = append(files, file)
		writes.Go(func() { assert.NoError(t, storeDerived(s, file)) })
		writes.Go(func() {
			_, err := storeFile(s, file.testFile, baseTime)
			assert.NoError(t, err)
		})
	}
	writes.Wait()
	s = reopenWithoutIndex(t, s)
	for _, file := range files {
		requireForm(t, s, file.testFile, ids.FileForm{})
	}
	requireDependents(t, s, base)
}

func TestCopyWithAnotherBaseIsRefused(t *testing.T) {
	s := openTestStore(t, vfs.NewMem(), testDirectory, defaultLimits)
	middle := newDerivedFile(newTestFile(0, MinBaseSize), 1, 100)
	file := newDerivedFile(middle.testFile, 2, 100)
	require.NoError(t, storeDerived(s, file))
	require.ErrorIs(t, storeDerived(s, derivedFile{file.testFile, middle.form}), ErrOtherBase)
	requireForm(t, s, file.testFile, file.form)
	require.Error(t, storeDerived(s, newDerivedFile(newTestFile(0, MinBaseSize-1), 1, 100)))
}

func TestDamagedDerivedCopyKeepsItsBaseUntilItIsReplaced(t *testing.T) {
	s, base := openTestStore(t, vfs.NewMem(), testDirectory, defaultLimits), newTestFile(0, 2*ChunkSize+1)
	file := newDerivedFile(base, 1, ChunkSize)
	require.NoError(t, storeDerived(s, file))
	path, offset := getRecordPosition(t, s, file.testFile)
	flipBit(t, s.disk.fs, path, offset+int64(derivedHeaderLength))
	require.ErrorIs(t, s.VerifyHash(file.key), ErrCorrupt)
	s = reopenWithoutIndex(t, s)
	requireAbsent(t, s, file.testFile)
	requireDependents(t, s, base, file.key)
	require.NoError(t, storeDerived(s, file))
	requireForm(t, s, file.testFile, file.form)
}

func TestTornWholeCopyLeavesTheDerivedOne(t *testing.T) {
	s := openTestStore(t, vfs.NewMem(), testDirectory, defaultLimits)
	file := newDerivedFile(newTestFile(0, MinBaseSize), 1, 100)
	require.NoError(t, storeDerived(s, file))
	s = reopenStore(t, s)
	deleted := storeNewFiles(t, s, 2, 100)[0]
	requireDelete(t, s, deleted, 1, afterAllUploads, true)
	_, err := storeFile(s, file.testFile, baseTime)
	require.NoError(t, err)
	path, offset := getRecordPosition(t, s, file.testFile)
	flipBit(t, s.disk.fs, path, offset+headerLength)
	s = reopenWithoutIndex(t, s)
	require.NoError(t, s.Compact(t.Context()))
	requireForm(t, reopenWithoutIndex(t, s), file.testFile, file.form)
}

// Commit 05315de wrote testdata/version1: four files, a renewal of the second and a delete of the last.
func TestStoreOfTheFirstReleaseOpensUnchanged(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS("testdata/version1")))
	s := openTestStore(t, vfs.Default, directory, defaultLimits)
	require.Zero(t, s.index.changeCount.Load(), "the index was rebuilt")
	files := []testFile{newTestFile(0, 0), newTestFile(1, 100), newTestFile(2, 200)}
	requireFiles(t, s, files...)
	requireAbsent(t, s, newTestFile(3, 300))
	requireSummariesMatchList(t, s)

	// Until the first derived copy, that release can open the store again.
	files = append(files, storeNewFiles(t, s, 4, MinBaseSize)...)
	s = reopenStore(t, s)
	require.False(t, s.index.dependents.wasUsed)
	files = append(files, storeNewFiles(t, s, 5, 100)...)
	require.NoError(t, storeDerived(s, newDerivedFile(files[3], 6, 100)))
	var versions []byte
	for _, path := range slices.Sorted(slices.Values(listPaths(t, s, logDirectory))) {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		versions = append(versions, content[len(preambleMagic)])
	}
	require.Equal(t, []byte{formatVersion, formatVersion, formatVersion, derivedVersion}, versions)
	s = reopenStore(t, s)
	require.True(t, s.index.dependents.wasUsed)
	requireFiles(t, reopenWithoutIndex(t, s), files...)
}

func FuzzParseHeaderWithForm(f *testing.F) {
	const marker = 1
	f.Add(appendHeader(nil, marker, 0, &header{kind: kindFile, form: ids.FileForm{BaseSize: MinBaseSize}}, nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		if h, isValid := parseHeader(data, marker, 0); isValid {
			require.GreaterOrEqual(t, len(data), getHeaderLength(h.form))
		}
		if e, err := parseEntry(data); err == nil {
			require.Len(t, appendEntry(nil, e), len(data))
		}
	})
}
