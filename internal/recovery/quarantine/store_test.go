package quarantine

import (
	"encoding/binary"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/atomicfile"
	"serafin.example/store/internal/multiraft"
)

func encodeKey(prefix string, group multiraft.GroupID, suffix string) []byte {
	return append(binary.BigEndian.AppendUint32([]byte(prefix), uint32(group)), suffix...)
}

// writeReplica stores a replica of generation 7 with one key, one applied command and one that is only logged.
func writeReplica(t *testing.T, db *pebble.DB, group multiraft.GroupID) {
	t.Helper()
	setRecord := func(key []byte, value interface{ MarshalVT() ([]byte, error) }) {
		encoded, err := value.MarshalVT()
		require.NoError(t, err)
		require.NoError(t, db.Set(key, encoded, pebble.NoSync))
	}
	setRecord(encodeKey("nr", group, ""), &multiraft.StoredReplica{Generation: 7, RaftId: 1<<32 | 2})
	setRecord(encodeKey("r", group, "a"), &multiraft.AppliedState{Index: 1})
	for index, command := range [][]byte{[]byte("applied"), nil, []byte("logged")} {
		setRecord(binary.BigEndian.AppendUint64(encodeKey("r", group, "l"), uint64(index+1)), &multiraft.LogEntry{Term: uint64(index + 1), Data: command})
	}
	require.NoError(t, db.Set(encodeKey("g", group, "key"), []byte{byte(group)}, pebble.NoSync))
}

func openStore(t *testing.T, fileSystem vfs.FS) *Store {
	t.Helper()
	store, err := Open(fileSystem, "/data")
	require.NoError(t, err)
	return store
}

// newFilledStore returns a store with the replicas of groups 0 and 255 in one source, after a power loss.
func newFilledStore(t *testing.T) (*Store, *vfs.MemFS) {
	t.Helper()
	memory := vfs.NewCrashableMem()
	db, err := multiraft.OpenDB(memory, "/data/records", multiraft.DefaultCacheBytes)
	require.NoError(t, err)
	defer db.Close()
	for _, group := range []multiraft.GroupID{0, 1, 255, siteMapGroup} {
		writeReplica(t, db, group)
	}
	require.NoError(t, openStore(t, memory).AddReplicas(db, []multiraft.GroupID{0, 255, siteMapGroup}, "diverged", false))
	require.NoError(t, db.DeleteRange([]byte("a"), []byte("z"), pebble.Sync))
	memory = memory.CrashClone(vfs.CrashCloneCfg{})
	return openStore(t, memory), memory
}

func requireContent(t *testing.T, store *Store, replica Replica) {
	t.Helper()
	reader, err := store.OpenReplica(replica)
	require.NoError(t, err)
	defer reader.Close()
	var found []string
	require.NoError(t, reader.Scan(nil, nil, func(key, value []byte) bool {
		found = append(found, string(key), string(value))
		return true
	}))
	require.NoError(t, reader.ScanCommands(func(command []byte) bool {
		found = append(found, string(command))
		return true
	}))
	require.Equal(t, []string{"key", string([]byte{byte(replica.Group)}), "logged"}, found)
	lastTerm, err := reader.ReadLastTerm()
	require.NoError(t, err)
	require.EqualValues(t, 3, lastTerm)
}

func TestReplicaIsKeptUntilItIsReleased(t *testing.T) {
	store, memory := newFilledStore(t)
	replicas := store.ListReplicas()
	require.Len(t, replicas, 2)
	require.Equal(t, Replica{Source: "000001", Group: 255, Generation: 7, Member: multiraft.Member{Node: 1, Incarnation: 2}, Reason: "diverged"}, replicas[1])
	changeCount := 0
	store.Subscribe(func() { changeCount++ })
	for index, replica := range replicas {
		requireContent(t, store, replica)
		require.NoError(t, store.ReleaseReplica(replica))
		require.ElementsMatch(t, replicas[index+1:], openStore(t, memory.CrashClone(vfs.CrashCloneCfg{})).ListReplicas())
	}
	require.Equal(t, 2, changeCount)
	names, err := memory.List("/data/quarantine")
	require.NoError(t, err)
	require.Empty(t, names)
}

func TestDamageInsideQuarantineIsNotReadAsEmpty(t *testing.T) {
	store, memory := newFilledStore(t)
	require.NoError(t, atomicfile.ReplaceFile(memory, "/data/quarantine/000001/"+descriptionFileName, []byte("{}")))
	relisted := openStore(t, memory)
	require.True(t, relisted.HasUnreadableDisk())
	require.True(t, relisted.ListReplicas()[0].IsDamaged)
	requireContent(t, relisted, relisted.ListReplicas()[0])

	require.NoError(t, memory.RemoveAll("/data/quarantine/000001"))
	reader, err := store.OpenReplica(store.ListReplicas()[0])
	require.NoError(t, err)
	defer reader.Close()
	_, err = reader.Get([]byte("key"))
	require.ErrorContains(t, err, ".sst")
}
