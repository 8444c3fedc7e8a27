package multiraft

import (
	"errors"
	"os"
	"os/exec"
	"strconv"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"serafin.example/store/internal/net/transport"
)

func TestDiskCounterRevealsRollback(t *testing.T) {
	c := newRunningCluster(t, 0)
	oldDisk := c.getProcess(node3).memory.CrashClone(vfs.CrashCloneCfg{})
	c.commitCommands(0, 3)
	c.waitForReplicas(0, threeNodes...)
	current := c.openNode(node3, c.stopNode(node3)).host.GetDiskState()

	c.stopNode(node3)
	host := c.openNode(node3, oldDisk).host
	require.Less(t, host.GetDiskState().Counter, current.Counter)
	require.Equal(t, []GroupID{0}, host.ListGroups())
	require.NoError(t, host.ResetDisk())
	reset := host.GetDiskState()
	require.NotEqual(t, current.StoreID, reset.StoreID)
	c.restartNode(node3)
	host = c.getProcess(node3).host
	require.Equal(t, reset, host.GetDiskState())
	require.Empty(t, host.ListGroups())
	require.Error(t, host.ResetDisk())
}

func TestCreateReplicaValidatesArguments(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 0)
	host, self := c.openNode(node1, vfs.NewCrashableMem()).host, Member{node1, 1}
	require.ErrorContains(t, host.CreateReplica(0, 1, Member{node2, 1}, nil), "is not on node")
	require.ErrorContains(t, host.CreateReplica(0, 1, self, []Member{{node2, 1}}), "do not include self")
	require.ErrorContains(t, host.CreateReplica(0, 1, self, []Member{self, self}), "duplicate")
	const lastID = 1<<32 - 1
	require.NoError(t, host.CreateReplica(lastID, 1, self, []Member{self}))
	require.NoError(t, host.CreateReplica(lastID, 1, self, nil))
	require.ErrorContains(t, host.CreateReplica(lastID, 2, self, nil), "already has replica")
	require.NoError(t, host.CreateReplica(0, 1, self, nil))
	require.NoError(t, host.RemoveReplica(0, skipQuarantine))
	require.NoError(t, host.Start())
	require.Equal(t, []GroupID{lastID}, host.ListGroups())
	c.commitCommands(lastID, 1)
	host.Close()
	_, err := host.GetGroup(lastID).GetStatus(t.Context())
	require.ErrorIs(t, err, ErrStopped)
}

func TestUnknownFormatVersionIsRefused(t *testing.T) {
	t.Parallel()
	p := newCluster(t, 0).openNode(node1, vfs.NewCrashableMem())
	require.NoError(t, commitBatch(p.db, pebble.Sync, func(batch *pebble.Batch) error {
		return putRecord(batch, []byte(formatKey), &StoredFormat{Version: formatVersion + 1})
	}))
	_, err := NewHost(p.host.options)
	require.ErrorContains(t, err, "format version 3")
}

func TestInvalidMessagesAreRejected(t *testing.T) {
	c := newRunningCluster(t, 0)
	sender := c.getProcess(node2).transport
	newMessage := func(kind raftpb.MessageType, context []byte) *WireMessage {
		return &WireMessage{Generation: testGeneration, FromIncarnation: 1, ToIncarnation: 1, Type: int32(kind), Term: 2, Context: context}
	}
	frame, err := (&WireFrame{Messages: []*WireMessage{
		newMessage(raftpb.MsgProp, nil), newMessage(raftpb.MsgSnap, nil), newMessage(99, nil), newMessage(raftpb.MsgHeartbeatResp, []byte{1}),
	}}).MarshalVT()
	require.NoError(t, err)
	for _, payload := range [][]byte{frame, {0xff}} {
		c.getProcess(node1).host.handleFrame(&transport.Request{From: node2, Payload: payload})
	}

	sendChunk := func(chunk *SnapshotChunk) error {
		payload, err := chunk.MarshalVT()
		require.NoError(t, err)
		_, err = sender.Call(t.Context(), node3, transport.ChannelSnapshot, methodSnapshotChunk, payload)
		return err
	}
	require.ErrorContains(t, sendChunk(&SnapshotChunk{}), "no MsgSnap")
	require.ErrorContains(t, sendChunk(&SnapshotChunk{Sequence: 1}), "does not expect")
	for i, invalid := range []*SnapshotChunk{
		{Sequence: 2},
		{Sequence: 1, Keys: [][]byte{{1}}},
		{Sequence: 1, Keys: [][]byte{{2}, {1}}, Values: [][]byte{{}, {}}},
	} {
		invalid.TransferId = uint64(i)
		require.NoError(t, sendChunk(&SnapshotChunk{
			TransferId: invalid.TransferId, Message: newMessage(raftpb.MsgSnap, nil), Applied: newTrimmedState(9, 2, []uint64{1}, nil),
		}))
		require.Error(t, sendChunk(invalid))
	}
	waitUntil(t, "temporary files are deleted", func() bool {
		names, err := c.getProcess(node3).memory.List("snapshots")
		return err == nil && len(names) == 0
	})
	c.commitCommands(0, 1)
	c.waitForReplicas(0, threeNodes...)
}

// Without the write-ahead log, a commit syncs the DB, as a large one always does.
func TestFailedFsyncEndsProcess(t *testing.T) {
	const childVariable = "MULTIRAFT_TEST_FAILS_FSYNC"
	if usesLog, err := strconv.ParseBool(os.Getenv(childVariable)); err == nil {
		c := newCluster(t, 0)
		c.onFatal = func(err error) { pebbleLogger{}.Fatalf("%v", err) }
		c.usesLog = usesLog
		c.startNode(node1, vfs.NewCrashableMem())
		c.createGroup(0, node1)
		c.commitCommands(0, 1)
		c.getProcess(node1).setOperationHook(func(operation errorfs.Op) error {
			if isWALSync(operation) {
				return errors.New("injected fsync failure")
			}
			return nil
		})
		<-c.startProposal(node1, 0, c.newCommand(0))
		t.Fatal("the proposal got a result")
	}
	t.Parallel()
	for _, usesLog := range []bool{true, false} {
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$", "-test.timeout=20s") //nolint:gosec // This test binary.
		child.Env = append(os.Environ(), childVariable+"="+strconv.FormatBool(usesLog))
		output, err := child.CombinedOutput()
		require.ErrorContains(t, err, "exit status 1")
		require.Regexp(t, "the node stops.*injected fsync failure", string(output))
		require.NotContains(t, string(output), "got a result")
	}
}
