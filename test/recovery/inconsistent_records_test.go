package recovery

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/cluster/config"
	"serafin.example/store/internal/multiraft"
	"serafin.example/store/internal/recovery/datadir"
	"serafin.example/store/test/testcluster"
)

// The key prefixes of shard 0.
const (
	shardStatePrefix = "g\x00\x00\x00\x00"
	shardRaftPrefix  = "r\x00\x00\x00\x00"
)

// editRecords changes the DB of a stopped node, and leaves all checksums valid.
func (f *fixture) editRecords(node string, edit func(*pebble.DB) error) {
	process, err := config.LoadProcess(filepath.Join(f.Directory, "config", node))
	require.NoError(f.t, err)
	failTest := func(err error) { f.t.Error(err) }
	directory, err := datadir.Open(datadir.Options{
		FS: vfs.Default, Path: f.GetNode(node).DataDirectory, ClusterID: process.ID, Node: process.Self, OnLoss: failTest, OnFatal: failTest,
	})
	require.NoError(f.t, err)
	require.NoError(f.t, errors.Join(edit(directory.DB), directory.Close()))
}

func overwriteShardHeader(db *pebble.DB) error {
	return db.Set([]byte(shardStatePrefix+"h"), []byte{0xff}, pebble.Sync)
}

func deleteFirstSteps(db *pebble.DB) error {
	batch := db.NewBatch()
	err := multiraft.NewKeyScanner(db)([]byte(shardStatePrefix+"e"), []byte(shardStatePrefix+"f"), func(key, _ []byte) bool {
		return !bytes.HasSuffix(key, []byte{0, 0, 0, 1}) || batch.Delete(key, nil) == nil
	})
	return errors.Join(err, batch.Commit(pebble.Sync))
}

// deleteUnappliedEntry marks the last two applied entries as unapplied, and deletes the first of them.
func deleteUnappliedEntry(db *pebble.DB) error {
	appliedKey := []byte(shardRaftPrefix + "a")
	encoded, closer, err := db.Get(appliedKey)
	if err != nil {
		return err
	}
	var applied multiraft.AppliedState
	if err := errors.Join(applied.UnmarshalVT(encoded), closer.Close()); err != nil {
		return err
	}
	applied.Index -= 2
	encoded, err = applied.MarshalVT()
	entryKey := binary.BigEndian.AppendUint64([]byte(shardRaftPrefix+"l"), applied.Index+1)
	return errors.Join(err, db.Set(appliedKey, encoded, pebble.Sync), db.Delete(entryKey, pebble.Sync))
}

func (f *fixture) checkLogContains(node, expected string) error {
	log, err := os.ReadFile(filepath.Join(f.Directory, "logs", node+".log"))
	if err == nil && !bytes.Contains(log, []byte(expected)) {
		err = fmt.Errorf("the log ends with %s", log[max(0, len(log)-500):])
	}
	return err
}

func (f *fixture) waitUntilLogContains(node, expected string) {
	f.WaitUntil(node+" has logged "+expected, func() error { return f.checkLogContains(node, expected) })
}

// restartEachOnceAfterDamage takes the nodes in any order, because one may need the others to get as far as its damage.
func (f *fixture) restartEachOnceAfterDamage(nodes []string) {
	remaining := slices.Clone(nodes)
	f.WaitUntil("each node has found its damage", func() error {
		for _, node := range slices.Clone(remaining) {
			if f.checkLogContains(node, "the next start will move") == nil {
				f.InjectFaults("kill "+node, "start "+node)
				remaining = slices.DeleteFunc(remaining, func(other string) bool { return other == node })
			}
		}
		if len(remaining) > 0 {
			return fmt.Errorf("nodes %v have not", remaining)
		}
		return nil
	})
}

func TestInconsistentRecordsStopANodeOnlyOnce(t *testing.T) {
	t.Parallel()
	for name, damage := range map[string]struct {
		edit  func(*pebble.DB) error
		nodes []string
	}{
		"hole in the Raft log":               {deleteUnappliedEntry, []string{"a1"}},
		"missing step":                       {deleteFirstSteps, []string{"a1"}},
		"undecodable header":                 {overwriteShardHeader, []string{"a1"}},
		"undecodable header on all replicas": {overwriteShardHeader, []string{"a1", "a2", "a3"}},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, func(options *testcluster.Options) { options.ShardCount = 1 })
			envelopeIDs := f.createEnvelopes("a", 6)
			f.signEnvelopes("a", envelopeIDs, signerIDs[0])
			for _, node := range damage.nodes {
				f.InjectFaults("stop " + node)
				f.editRecords(node, damage.edit)
			}
			if !slices.Contains(damage.nodes, "a2") {
				f.signEnvelopes("a2", envelopeIDs, signerIDs[1:]...)
			}
			for _, node := range damage.nodes {
				f.InjectFaults("start " + node)
			}
			f.restartEachOnceAfterDamage(damage.nodes)
			f.WaitUntilHealthy()
			f.requireRecovery()
		})
	}
}
