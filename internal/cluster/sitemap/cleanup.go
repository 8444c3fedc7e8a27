package sitemap

import (
	"context"

	"google.golang.org/protobuf/proto"
)

// recoveryEpochGap skips the epochs of map versions that were lost with the site map's majority. Shards
// and pins may still carry them.
const recoveryEpochGap = 1 << 20

// GetCleanupRoundCount returns the number of rounds of file cleanup that the site has completed.
func (m *Map) GetCleanupRoundCount() uint64 { return m.record.CleanupRoundCount }

// IsLeader reports whether this node believes that it leads the site map's group.
func (m *Manager) IsLeader() bool { return m.isMapLeader.Load() }

// AdvanceEpoch commits and returns an epoch of file cleanup above all earlier ones.
func (m *Manager) AdvanceEpoch(ctx context.Context) (epoch uint64, err error) {
	err = m.commitCleanupChange(ctx, func(successor *MapRecord) {
		successor.Epoch++
		epoch = successor.Epoch
	})
	return epoch, err
}

// CountCleanupRound adds one to GetCleanupRoundCount.
func (m *Manager) CountCleanupRound(ctx context.Context) error {
	return m.commitCleanupChange(ctx, func(successor *MapRecord) { successor.CleanupRoundCount++ })
}

// commitCleanupChange makes one attempt, which fails if the cached map is not the committed one.
func (m *Manager) commitCleanupChange(ctx context.Context, change func(successor *MapRecord)) error {
	successor := m.cache.getRecord().newSuccessor()
	change(successor)
	return m.proposeMap(ctx, encodeMessage(successor))
}

// adoptCleanupChanges returns newest if commitCleanupChange has made every version since r, and otherwise r.
// No repair depends on those changes, and they can be more frequent than the queries that precede a repair.
func (r *MapRecord) adoptCleanupChanges(newest *MapRecord) *MapRecord {
	changeCount := newest.Epoch - r.Epoch + newest.CleanupRoundCount - r.CleanupRoundCount
	if changeCount == 0 {
		return r
	}
	expected := r.newSuccessor()
	expected.Version, expected.Epoch, expected.CleanupRoundCount = r.Version+changeCount, newest.Epoch, newest.CleanupRoundCount
	if proto.Equal(expected, newest) {
		return newest
	}
	return r
}
