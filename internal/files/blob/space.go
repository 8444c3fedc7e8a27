package blob

import (
	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/files/pack"
)

// AllowReserve takes the failure of an Ensure that blocks a shard's log. If disks were full, the next attempt
// may store files in their reserve. It does not block.
func (r *Resolver) AllowReserve(files []ids.FileInfo, failure error) {
	if !isDiskFullError(failure) || !r.options.Transport.GetClusterVersion().IsActive(clusterversion.CorrectedRules) {
		return
	}
	sent, placed := r.getStamp()
	keysByNode := map[ids.NodeID][]ids.FileKey{}
	for _, file := range files {
		for _, node := range placed.Groups[file.Key.GetGroup()].Nodes {
			keysByNode[node] = append(keysByNode[node], file.Key)
		}
	}
	for node, keys := range keysByNode {
		// After a lost call the next attempt fails too, and repeats it.
		r.quorum.startLookup(node, lookup{mode: modeAllowReserve, stamp: sent, keys: keys}, func([]answer, error) {})
	}
}

// IsSpaceExhausted reports whether this node's disk has reached pack.SpaceExhausted.
func (s *Service) IsSpaceExhausted() bool {
	return s.options.Packs.GetSpaceLevel() >= pack.SpaceExhausted
}

// HasSpaceMargin reports whether this node has twice its reserve free.
func (s *Service) HasSpaceMargin() bool { return s.options.Packs.HasSpaceMargin() }
