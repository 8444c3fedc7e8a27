package coordinator

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/records/shard"
)

func TestLookupsShareOnlyASearchThatStartsAfterThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var searchCount atomic.Int32
		batcher := newReferenceBatcher(func(_ context.Context, keys []ids.FileKey) (*shard.FileReply, error) {
			reply := new(shard.FileReply)
			searchCount.Add(1)
			time.Sleep(time.Second)
			for _, key := range keys {
				reply.IsReferenced = append(reply.IsReferenced, key[0]%2 == 1)
			}
			return reply, nil
		})
		var lookups sync.WaitGroup
		for index := range byte(100) {
			lookups.Go(func() {
				isReferenced, err := (&referenceLookups{batcher: batcher}).startLookup(ids.FileKey{index}).waitForResult(t.Context())
				assert.NoError(t, err)
				assert.Equal(t, index%2 == 1, isReferenced)
			})
			synctest.Wait()
		}
		lookups.Wait()
		assert.EqualValues(t, 2, searchCount.Load())
	})
}

func TestOnlyAnUnreferencedFileWithAnUnreachableMisplacedHolderIsUnavailable(t *testing.T) {
	batch := &referenceBatch{keys: make([]ids.FileKey, 3), finished: make(chan struct{}), reply: &shard.FileReply{IsReferenced: []bool{false, true, false}}}
	close(batch.finished)
	peerReply := &shard.FileReply{IsReferenced: make([]bool, 3), UncertainIndexes: []uint32{1, 2}}
	require.NoError(t, addReferences(batch.reply, peerReply))
	for index := range 2 {
		isReferenced, err := referenceLookup{batch, index}.waitForResult(t.Context())
		require.NoError(t, err)
		require.Equal(t, index == 1, isReferenced)
	}
	_, err := referenceLookup{batch, 2}.waitForResult(t.Context())
	require.True(t, problem.HasCode(err, problem.Unavailable), "error %v", err)
}
