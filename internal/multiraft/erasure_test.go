package multiraft

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/atomicfile"
)

func runUnpaced(step func() error) error { return step() }

// findMarkerFiles needs a random marker, which compression leaves as it is.
func findMarkerFiles(t *testing.T, fs vfs.FS, marker []byte) (names []string) {
	entries, err := fs.List("records")
	require.NoError(t, err)
	for _, name := range entries {
		if content, _ := atomicfile.ReadFile(fs, "records/"+name); bytes.Contains(content, marker[4:len(marker)-4]) {
			names = append(names, name)
		}
	}
	return names
}

func TestEraseDeletedRows(t *testing.T) {
	key := []byte("g5")
	compact := func(t *testing.T, db *pebble.DB) {
		require.NoError(t, db.Compact(t.Context(), []byte{0}, []byte{0xff}, false))
	}
	for name, deleteRow := range map[string]func(*testing.T, *pebble.DB){
		"in the log": func(t *testing.T, db *pebble.DB) { require.NoError(t, db.Delete(key, nil)) },
		"in the lowest level": func(t *testing.T, db *pebble.DB) {
			compact(t, db)
			require.NoError(t, db.Delete(key, nil))
		},
		"replaced under a snapshot": func(t *testing.T, db *pebble.DB) {
			defer db.NewSnapshot().Close()
			require.NoError(t, db.Set(key, nil, nil))
			compact(t, db)
		},
		"in a range that was deleted under a snapshot": func(t *testing.T, db *pebble.DB) {
			defer db.NewSnapshot().Close()
			require.NoError(t, db.DeleteRange(key, []byte("g5\x00"), nil))
			compact(t, db)
		},
		"excised": func(t *testing.T, db *pebble.DB) {
			compact(t, db)
			require.NoError(t, db.Excise(t.Context(), pebble.KeyRange{Start: key, End: []byte("g5\x00")}))
		},
	} {
		for _, otherRowCount := range []int{0, 1000} {
			t.Run(fmt.Sprint(name, " beside ", otherRowCount), func(t *testing.T) {
				fs, marker := vfs.NewMem(), []byte(rand.Text())
				db, err := OpenDB(fs, "records", readOnlyCacheBytes)
				require.NoError(t, err)
				defer db.Close()
				for index := range otherRowCount {
					require.NoError(t, db.Set(fmt.Appendf(nil, "g%03d", index), []byte(rand.Text()), nil))
				}
				require.NoError(t, db.Set(key, marker, pebble.Sync))
				require.NotEmpty(t, findMarkerFiles(t, fs, marker))
				deleteRow(t, db)
				require.NoError(t, EraseDeletedRows(t.Context(), db, runUnpaced))
				waitUntil(t, "no file has the value", func() bool { return findMarkerFiles(t, fs, marker) == nil })
				rowCount := 0
				require.NoError(t, scanRange(db, getPrefixRange([]byte("g")), func(_, value []byte) (bool, error) {
					rowCount += min(len(value), 1)
					return true, nil
				}))
				require.Equal(t, otherRowCount, rowCount)
			})
		}
	}
}

func TestErasureWaitsForAnEarlierSnapshot(t *testing.T) {
	db, err := OpenDB(vfs.NewMem(), "records", readOnlyCacheBytes)
	require.NoError(t, err)
	defer db.Close()
	defer db.NewSnapshot().Close()
	ctx, cancel := context.WithTimeout(t.Context(), 3*readerPollInterval)
	defer cancel()
	require.ErrorIs(t, EraseDeletedRows(ctx, db, runUnpaced), context.DeadlineExceeded)
}

func TestGroupWorksAfterItsLogsAreTrimmed(t *testing.T) {
	c := newLargeCluster(t)
	stopped := c.stopNode(node2)
	c.setDown(node2, true)
	c.commitCommands(0, 5)
	running := slices.Concat(fiveNodes[2:], fiveNodes[:1])
	c.waitForReplicas(0, running...)
	for _, node := range running {
		group := c.getGroup(node, 0)
		appliedIndex := inspectMachine(c, node, 0, func(*listMachine) uint64 { return group.log.applied.Index })
		require.NoError(t, c.getProcess(node).host.TrimLogs(t.Context(), time.Millisecond))
		require.NoError(t, scanRange(c.getProcess(node).db, group.keys.getEntryRange(0, appliedIndex+1), func(key, _ []byte) (bool, error) {
			return false, fmt.Errorf("node %s still has entry %x", node, key)
		}))
	}
	c.startNode(node2, stopped)
	c.setDown(node2, false)
	c.waitForReplicas(0, fiveNodes...)
	for _, node := range fiveNodes {
		c.restartNode(node)
	}
	c.commitCommands(0, 1)
	c.waitForReplicas(0, fiveNodes...)
}
