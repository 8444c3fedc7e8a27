package multiraft

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestReplayAppliesOnlyConsecutiveRecordsOfThisDisk(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 0)
	p := c.openNode(node1, vfs.NewCrashableMem())
	storeID, keys := p.host.GetDiskState().StoreID, newGroupKeys(0)
	encodeRecord := func(id DiskState) []byte {
		batch := p.db.NewBatch()
		require.NoError(t, batch.Set(keys.appendEntryKey(nil, id.Counter), nil, nil))
		require.NoError(t, putDiskState(batch, []byte(recordNumberKey), id))
		return appendLogRecord(nil, id, batch)
	}
	recovery := logRecovery{p.host}

	first := [][]byte{encodeRecord(DiskState{storeID + 1, 7}), encodeRecord(DiskState{storeID, 1}), encodeRecord(DiskState{storeID, 2})}
	require.NoError(t, recovery.Replay(first))
	require.Equal(t, 2, c.countKeys(node1, keys.log))
	require.NoError(t, p.db.Delete(keys.appendEntryKey(nil, 1), nil))
	require.NoError(t, recovery.Replay(append(first, encodeRecord(DiskState{storeID, 3}))))
	require.Equal(t, 2, c.countKeys(node1, keys.log), "a record was replayed twice, or not at all")
	require.Equal(t, storeID, p.host.GetDiskState().StoreID)

	require.ErrorContains(t, recovery.Replay([][]byte{encodeRecord(DiskState{storeID, 5})}), "nor the DB has 4", "a disk with a gap was opened")
	require.Equal(t, 2, c.countKeys(node1, keys.log), "a disk with a gap was changed")
}

func TestFormatVersion1IsUpgraded(t *testing.T) {
	c := newRunningCluster(t, 0)
	c.commitCommands(0, 5)
	for _, node := range threeNodes {
		p := c.getProcess(node)
		p.host.Close()
		require.NoError(t, p.db.Delete([]byte(recordNumberKey), nil))
		require.NoError(t, commitBatch(p.db, pebble.Sync, func(batch *pebble.Batch) error {
			return putRecord(batch, []byte(formatKey), &StoredFormat{Version: 1})
		}))
	}
	for _, node := range threeNodes {
		expected, memory := c.getProcess(node).host.GetDiskState(), c.stopNode(node)
		require.NoError(t, memory.Remove("commit.log"))
		c.startNode(node, memory)
		require.Equal(t, expected.StoreID, c.getProcess(node).host.GetDiskState().StoreID)
		var format StoredFormat
		require.NoError(t, getRecord(c.getProcess(node).db, []byte(formatKey), &format))
		require.EqualValues(t, formatVersion, format.Version)
	}
	c.commitCommands(0, 1)
}
