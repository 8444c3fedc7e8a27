package shardhost

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/multiraft"
	"serafin.example/store/internal/records/shard"
)

// referenceIndexState tells other goroutines whether they may read a leader's reference index from the DB.
// Its methods belong to the group's goroutine.
type referenceIndexState struct {
	// token keeps one value other than 0 only while the replica serves and the DB has all its references.
	token     atomic.Uint64
	lastToken uint64
}

func (s *referenceIndexState) invalidateToken() { s.token.Store(0) }

func (s *referenceIndexState) issueToken() uint64 {
	s.lastToken++
	s.token.CompareAndSwap(0, s.lastToken)
	return s.token.Load()
}

// referenceIndex is that of a replica which led at a time when it had token.
type referenceIndex struct {
	hosted *hostedReplica
	token  uint64
	claim  *multiraft.TermReport
}

// FindReferences returns the indexes of the keys that each claimed shard references. With isSurveyed the caller must confirm
// the claims; otherwise this node has led those shards during the call. It reads them with one iterator, on the caller's goroutine.
func (h *Host) FindReferences(ctx context.Context, keys []ids.FileKey, isSurveyed bool) (indexesByShard map[ids.Shard][]int, claims []*multiraft.TermReport, err error) {
	indexes := h.collectReferenceIndexes(ctx, isSurveyed)
	h.closeMutex.RLock()
	defer h.closeMutex.RUnlock()
	if h.isClosed {
		return nil, nil, multiraft.ErrStopped
	}
	iterator, err := h.options.DB.NewIter(nil)
	if err != nil {
		return nil, nil, err
	}
	var prefixes [][]byte
	shardsByPrefix := map[string]ids.Shard{}
	for _, index := range indexes {
		// A replica with another token may have been deleted or reseeded before the iterator was created.
		if index.hosted.references.token.Load() == index.token {
			prefixes, claims = append(prefixes, index.hosted.prefix), append(claims, index.claim)
			shardsByPrefix[string(index.hosted.prefix)] = index.hosted.shard
		}
	}
	indexesByShard = map[ids.Shard][]int{}
	err = NewReferenceSearch(keys).seekReferences(iterator, prefixes, func(prefix []byte, index int) {
		id := shardsByPrefix[string(prefix)]
		indexesByShard[id] = append(indexesByShard[id], index)
	})
	return indexesByShard, claims, errors.Join(err, iterator.Close())
}

// collectReferenceIndexes omits the leaders that outlast ctx.
func (h *Host) collectReferenceIndexes(ctx context.Context, isSurveyed bool) []referenceIndex {
	var mutex sync.Mutex
	var indexes []referenceIndex
	confirm := (*multiraft.Group).ConfirmLeadership
	if isSurveyed {
		confirm = func(_ *multiraft.Group, done func(bool)) { done(true) }
	}
	h.visitLeaders(ctx, confirm, func(hosted *hostedReplica) {
		claim := hosted.group.ClaimLeadership()
		if claim == nil || !hosted.replica.HasAllReferences() || hosted.replica.MayHaveForgottenReferences() {
			return
		}
		start, end := shard.GetReferenceIndexRange()
		hosted.prepareRead(slices.Concat(hosted.prefix, start), slices.Concat(hosted.prefix, end))
		mutex.Lock()
		defer mutex.Unlock()
		indexes = append(indexes, referenceIndex{hosted, hosted.references.issueToken(), claim})
	})
	mutex.Lock()
	defer mutex.Unlock()
	return slices.Clone(indexes)
}

// ReferenceSearch holds the row ranges of a list of files, in ascending order.
type ReferenceSearch []keyRange

type keyRange struct {
	index      int
	start, end []byte
}

// NewReferenceSearch prepares the search for keys in any number of shards.
func NewReferenceSearch(keys []ids.FileKey) ReferenceSearch {
	ranges := make([]keyRange, len(keys))
	for index, key := range keys {
		start, end := shard.GetReferenceRange(key)
		ranges[index] = keyRange{index, start, end}
	}
	slices.SortFunc(ranges, func(first, second keyRange) int { return bytes.Compare(first.start, second.start) })
	return ranges
}

// VisitReferences calls visit with the index of each file that snapshot references.
func (s ReferenceSearch) VisitReferences(snapshot IndexSnapshot, visit func(index int)) error {
	rows := snapshot.Snapshot.(prefixedSnapshot)
	iterator, err := rows.source.NewIter(nil)
	if err != nil {
		return err
	}
	err = s.seekReferences(iterator, [][]byte{rows.prefix}, func(_ []byte, index int) { visit(index) })
	return errors.Join(err, iterator.Close())
}

// seekReferences seeks in ascending order, which lets Pebble continue from its position. It sorts prefixes.
func (s ReferenceSearch) seekReferences(iterator *pebble.Iterator, prefixes [][]byte, visit func(prefix []byte, index int)) error {
	slices.SortFunc(prefixes, bytes.Compare)
	var start, end []byte
	for _, prefix := range prefixes {
		for _, sought := range s {
			start, end = append(append(start[:0], prefix...), sought.start...), append(append(end[:0], prefix...), sought.end...)
			// The limit bounds the tombstones that are skipped, but Pebble may return a key beyond it.
			if iterator.SeekGEWithLimit(start, end) == pebble.IterValid && bytes.Compare(iterator.Key(), end) < 0 {
				visit(prefix, sought.index)
			} else if err := iterator.Error(); err != nil {
				return err
			}
		}
	}
	return nil
}
