package datadir

import (
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// startOnDisk returns a process that has commands in a table and in both logs.
func startOnDisk(t *testing.T) (p *process, random *rand.Rand, acknowledged []string) {
	t.Parallel()
	random = rand.New(rand.NewPCG(0, 0))
	p = openProcess(t, newOptions(vfs.Default, filepath.Join(t.TempDir(), "data")), true)
	acknowledged = p.commitToDB(random)
	require.NoError(t, p.DB.Flush())
	acknowledged = append(acknowledged, p.commitToDB(random)...)
	return p, random, append(acknowledged, p.commitCommands(random, 5, 100)...)
}

func (p *process) damageFiles(pattern string, damage func(path string) error) {
	paths, err := filepath.Glob(p.options.getPath(pattern))
	require.NoError(p.t, err)
	require.NotEmpty(p.t, paths)
	for _, path := range paths {
		require.NoError(p.t, damage(path))
	}
}

func TestFileLostWhileRunningIsNoticedAndSaved(t *testing.T) {
	t.Parallel()
	damages := map[string]func(string) error{
		"deleted":   os.RemoveAll,
		"moved":     func(path string) error { return os.Rename(path, filepath.Join(t.TempDir(), "moved")) },
		"truncated": func(path string) error { return os.Truncate(path, 0) },
		"replaced": func(path string) error {
			return errors.Join(os.Remove(path), os.WriteFile(path, []byte("other"), 0o600))
		},
	}
	for pattern, names := range map[string][]string{
		logName:              {"deleted", "truncated", "replaced"},
		inventoryName:        {"deleted", "truncated", "replaced"},
		"records/*.log":      {"deleted", "truncated", "replaced"},
		"records/MANIFEST-*": {"deleted", "replaced"},
		"records/marker.*":   {"deleted"},
		"records/*.sst":      {"deleted", "replaced"},
		"records":            {"deleted", "moved"},
		".":                  {"deleted"},
	} {
		for _, name := range names {
			for ending, isStopImmediate := range map[string]bool{"noticed by a poll": false, "stopped at once": true} {
				t.Run(pattern+" "+name+" and "+ending, func(t *testing.T) {
					p, random, acknowledged := startOnDisk(t)
					p.damageFiles(pattern, damages[name])
					if isStopImmediate {
						acknowledged = append(acknowledged, p.commitToDB(random)...)
					} else {
						require.ErrorContains(t, receiveValue(t, p.failures), p.options.Path)
					}
					acknowledged = append(acknowledged, p.commitCommands(random, 5, 100)...)
					p.stop()
					requireIntact(t, p.options, acknowledged, "")
				})
			}
		}
	}
}

func TestManifestTruncatedWhileRunningLosesNoCommand(t *testing.T) {
	p, _, acknowledged := startOnDisk(t)
	p.damageFiles("records/MANIFEST-*", func(path string) error { return os.Truncate(path, 0) })
	require.ErrorContains(t, receiveValue(t, p.failures), "was truncated")
	p.stop()
	require.Equal(t, outcome{isQuarantined: true}, restartProcess(t, p.options, acknowledged, ""))
}

func TestMovedDirectoryEndsTheProcess(t *testing.T) {
	p, _, _ := startOnDisk(t)
	require.NoError(t, os.Rename(p.options.Path, p.options.Path+"-moved"))
	for !errors.Is(receiveValue(t, p.failures), errMoved) {
		t.Log("a poll has reported a file first")
	}
	require.NoDirExists(t, p.options.Path)
}

func TestCorruptionFoundWhileRunningIsQuarantinedAtNextStart(t *testing.T) {
	p, _, acknowledged := startOnDisk(t)
	flipTables := func() {
		p.damageFiles("records/*.sst", func(path string) error {
			file, err := os.OpenFile(path, os.O_RDWR, 0)
			require.NoError(t, err)
			content, _ := os.ReadFile(path)
			_, err = file.Write(flipBit(content, 100, 0))
			return errors.Join(err, file.Close())
		})
	}
	flipTables()
	iterator, err := p.DB.NewIter(nil)
	require.NoError(t, err)
	iterator.First()
	require.Error(t, iterator.Close())
	require.ErrorContains(t, receiveValue(t, p.failures), "the next start will move them")
	// A start does not read all tables of a large DB, so the marker alone must suffice.
	flipTables()
	p.stop()
	require.Equal(t, outcome{isQuarantined: true}, restartProcess(t, p.options, acknowledged, ""))
}

func TestSecondProcessIsRefused(t *testing.T) {
	p, _, _ := startOnDisk(t)
	_, err := Open(p.options)
	require.ErrorContains(t, err, "another process holds the lock")
}
