package multiraft

import (
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"

	"serafin.example/store/internal/base/ids"
)

func TestSnapshotsDuringSlowFlushDoNotBlockOtherWrites(t *testing.T) {
	// observationPeriod lets the leaders send the snapshots of all groups.
	const groupCount, observationPeriod = GroupID(8), 3 * time.Second
	c := newCluster(t, 2, threeNodes...)
	receiver := c.getProcess(node3)
	for id := range groupCount {
		c.createGroup(id, threeNodes...)
		c.moveLeadership(id, node1)
	}
	c.setFilter(func(from, to ids.NodeID, _ *WireMessage) bool { return from != node3 && to != node3 })
	c.setDown(node3, true)
	for id := range groupCount {
		c.commitCommands(id, 10)
	}

	var isFlushing, haveWritesEnded atomic.Bool
	resumed := make(chan struct{})
	resumeFlushes := sync.OnceFunc(func() { close(resumed) })
	defer resumeFlushes()
	receiver.setOperationHook(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpCreate && strings.HasPrefix(operation.Path, "records") && strings.HasSuffix(operation.Path, ".sst") {
			isFlushing.Store(true)
			<-resumed
		}
		return nil
	})
	c.setFilter(nil)
	c.setDown(node3, false)
	waitUntil(t, "the first snapshot has started a flush", isFlushing.Load)

	var writer sync.WaitGroup
	t.Cleanup(writer.Wait)
	writer.Go(func() {
		defer haveWritesEnded.Store(true)
		for startTime := time.Now(); time.Since(startTime) < observationPeriod; time.Sleep(10 * time.Millisecond) {
			assert.NoError(t, receiver.db.Delete([]byte("unused key"), pebble.NoSync))
		}
	})
	waitUntil(t, "the writes during the flush have returned", haveWritesEnded.Load)
	resumeFlushes()
	for id := range groupCount {
		c.waitForReplicas(id, node3)
	}
}
