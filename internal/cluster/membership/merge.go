package membership

import (
	"cmp"
	"slices"

	"serafin.example/store/internal/cluster/config"
)

// mergeVersionGap is added per merged change, so that the more complete of two merges has the higher version. It exceeds
// the number of member changes that a site map commits before it adopts the result.
const mergeVersionGap = 1 << 10

// countChanges counts each addition and each removal.
func (r *Roster) countChanges() uint64 { return uint64(len(r.Nodes) + 2*len(r.Removed)) }

// mergeRosters returns the roster with the higher version, or known for equal versions. If that lacks an addition or a
// removal of the other, the result has both and a still higher version. A site map from old disks publishes such a roster.
func mergeRosters(known, received Roster) Roster {
	newer, older := known, received
	if received.Version > known.Version {
		newer, older = received, known
	}
	if older.Version == 0 { // The topology file can list nodes that are only invited.
		return newer
	}
	merged := Roster{Removed: slices.Clone(newer.Removed)}
	for _, node := range older.Removed {
		if !slices.Contains(merged.Removed, node) {
			merged.Removed = append(merged.Removed, node)
		}
	}
	for _, node := range slices.Concat(newer.Nodes, older.Nodes) {
		isListed := slices.ContainsFunc(merged.Nodes, func(other config.Node) bool { return other.ID == node.ID })
		if !isListed && !slices.Contains(merged.Removed, node.ID) {
			merged.Nodes = append(merged.Nodes, node)
		}
	}
	missingCount := merged.countChanges() - newer.countChanges()
	if missingCount == 0 {
		return newer
	}
	merged.Version = newer.Version + missingCount*mergeVersionGap
	slices.SortFunc(merged.Nodes, func(a, b config.Node) int { return cmp.Compare(a.ID, b.ID) })
	return merged
}
