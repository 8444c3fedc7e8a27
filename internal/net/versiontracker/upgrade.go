package versiontracker

import (
	"context"
	"slices"
	"time"

	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/base/ids"
)

const (
	pollInterval = 500 * time.Millisecond
	queryTimeout = 3 * time.Second
)

// QueryFunc returns the highest version that the program of a running member supports.
type QueryFunc func(context.Context, ids.NodeID) (clusterversion.Version, error)

// GetBlocker returns the member that keeps the version below Current, or 0.
func (t *Tracker) GetBlocker() ids.NodeID {
	if t.IsActive(clusterversion.Current) {
		return 0
	}
	return ids.NodeID(t.blocker.Load())
}

// RunUpgrade raises the version whenever the witness and all nodes of getNodes support a higher one. A member
// that does not answer prevents that, since its program is unknown. RunUpgrade returns at Current or when ctx ends.
func (t *Tracker) RunUpgrade(ctx context.Context, getNodes func() []ids.NodeID, query QueryFunc) {
	for !t.IsActive(clusterversion.Current) {
		// pollMembers returns at most Current, for which RaiseVersion cannot fail.
		_ = t.RaiseVersion(t.pollMembers(ctx, append(slices.Clone(getNodes()), ids.Witness), query))
		select {
		case <-ctx.Done():
			return
		case <-time.After(pollInterval):
		}
	}
}

// pollMembers returns the highest version that all members support. It starts at the last blocker and ends
// at the first, so a poll that changes nothing usually costs one call.
func (t *Tracker) pollMembers(ctx context.Context, members []ids.NodeID, query QueryFunc) clusterversion.Version {
	common, firstIndex := clusterversion.Current, max(slices.Index(members, t.GetBlocker()), 0)
	for _, member := range slices.Concat(members[firstIndex:], members[:firstIndex]) {
		queryContext, cancel := context.WithTimeout(ctx, queryTimeout)
		supported, err := query(queryContext, member)
		cancel()
		if err != nil || t.IsActive(supported) {
			t.blocker.Store(uint32(member))
			return t.GetActive()
		}
		common = min(common, supported)
	}
	return common
}
