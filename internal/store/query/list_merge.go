package query

import (
	"bytes"
	"slices"
	"sync"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/records/shard"
)

// listMerge combines the pages of all shards into one page that skips no envelope.
type listMerge struct {
	limit         int
	afterPosition []byte
	// lastPositions holds how far each shard has been read, or nil if it has no more rows.
	lastPositions [][]byte
	// items is in ascending order of position.
	items []*shard.ListItem
	size  int
	// isIncomplete and dependsOnOneSite are true if they are for any shard.
	isIncomplete, dependsOnOneSite bool
	// trimPosition precedes every dropped item. It is nil if there is none.
	trimPosition []byte
	mutex        sync.Mutex
}

func newListMerge(shardCount int, afterPosition []byte, limit int) *listMerge {
	return &listMerge{limit: limit, afterPosition: afterPosition, lastPositions: slices.Repeat([][]byte{afterPosition}, shardCount)}
}

// selectShards returns the shards that may have further items for the page. Past maxListSize these are only the shards
// that a survey has omitted, without which the page would end at its start.
func (m *listMerge) selectShards() (shards []ids.Shard) {
	for id, position := range m.lastPositions {
		if m.size > maxListSize && !bytes.Equal(position, m.afterPosition) {
			continue
		}
		if position != nil && (len(m.items) < m.limit || bytes.Compare(position, m.items[m.limit-1].Position) < 0) {
			shards = append(shards, ids.Shard(id))
		}
	}
	return shards
}

// addPage may run concurrently for different shards. sortAndTrimItems must follow the last page of a round.
func (m *listMerge) addPage(id ids.Shard, page *shard.ListPage) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.items, m.size, m.isIncomplete = append(m.items, page.Items...), m.size+page.SizeVT(), m.isIncomplete || page.IsIncomplete
	m.dependsOnOneSite = m.dependsOnOneSite || page.DependsOnOneSite
	m.lastPositions[id] = bytes.Clone(page.LastPosition) // The original would retain the shard's whole reply.
	if m.size > 2*maxListSize {
		m.sortAndTrimItems()
	}
}

// sortAndTrimItems drops the items after the one that takes the page past maxListSize.
func (m *listMerge) sortAndTrimItems() {
	slices.SortFunc(m.items, func(a, b *shard.ListItem) int { return bytes.Compare(a.Position, b.Position) })
	if m.size <= maxListSize {
		return
	}
	m.size = 0
	for index, item := range m.items {
		if m.size > maxListSize {
			m.trimPosition = m.items[index-1].Position
			m.items = slices.Delete(m.items, index, len(m.items))
			return
		}
		m.size += item.SizeVT()
	}
}

// cutPage returns the items up to which every shard has been read, and the position after which the
// next page starts. That is nil at the end of the list.
func (m *listMerge) cutPage() (items []*shard.ListItem, lastPosition []byte) {
	if len(m.items) > m.limit {
		lastPosition = m.items[m.limit-1].Position
	}
	for _, position := range append(slices.Clip(m.lastPositions), m.trimPosition) {
		if position != nil && (lastPosition == nil || bytes.Compare(position, lastPosition) < 0) {
			lastPosition = position
		}
	}
	items = m.items
	for lastPosition != nil && len(items) > 0 && bytes.Compare(items[len(items)-1].Position, lastPosition) > 0 {
		items = items[:len(items)-1]
	}
	return items, lastPosition
}
