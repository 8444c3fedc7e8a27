package node

import (
	"serafin.example/store/internal/cluster/sitemap"
	"serafin.example/store/internal/files/pack"
	"serafin.example/store/internal/multiraft"
	"serafin.example/store/internal/records/shard"
)

// newSpaceCheck returns a function that reports whether the disk has reached level.
func (n *node) newSpaceCheck(level pack.SpaceLevel) func() bool {
	return func() bool { return n.packs.GetSpaceLevel() >= level }
}

// hasSpaceForGroup exempts the site map, which a full site needs to fence itself and to add nodes.
func (n *node) hasSpaceForGroup(id multiraft.GroupID) bool {
	return id == sitemap.GroupID || n.packs.GetSpaceLevel() < pack.SpaceExhausted
}

// canStoreCommand also keeps a command out of the log until its seal key is on the disk, since it could not apply without it.
func (n *node) canStoreCommand(id multiraft.GroupID, command []byte) bool {
	if id != sitemap.GroupID {
		if keyID := shard.FindSealKeyID(command); keyID != "" && !n.keys.RequestKey(keyID) {
			return false
		}
	}
	hasSpace := n.hasSpaceForGroup(id)
	if hasSpace {
		n.packs.ChargeCommand(len(command))
	}
	return hasSpace
}
