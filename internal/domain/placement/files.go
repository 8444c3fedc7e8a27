package placement

import (
	"slices"

	"serafin.example/store/internal/base/ids"
)

// MaxFileMemberCount bounds FileGroup.GetMembers. It allows a move to be redirected twice.
const MaxFileMemberCount = 16

// Files is one immutable version of the placement of a site's files.
type Files struct {
	// Version rises with every change of Groups.
	Version uint64
	// Groups is indexed by ids.FileGroup.
	Groups []FileGroup
}

// FileGroup is the placement of one file group. A move has two phases, and each ends when the target
// replicas have copied from the other members:
//
//  1. Announced: Next is set. Writes still go to Nodes, but searches include Next.
//  2. Switched: Nodes is the new list, and Former is set. Writes go to Nodes, and searches include Former.
//
// A source counts only if it has installed the phase, so it refuses writes, pins and searches of
// earlier versions. The first phase therefore stops searches that would miss the new list, and the
// second stops writes that the last copy pass would miss.
type FileGroup struct {
	// Version is the Files.Version of the group's last change.
	Version uint64
	// Nodes is the preference list for writes and pins: the replicas, then their substitutes.
	Nodes []ids.NodeID
	// Next is the list that an announced move switches to.
	Next []ids.NodeID
	// Former holds the nodes that have left Nodes, and may have files that its replicas lack.
	Former []ids.NodeID
	// IsSwitched is true from the switch until the last copy pass is complete. Former can be empty meanwhile.
	IsSwitched bool
}

// GetReplicas returns the replicas in the preference list nodes.
func GetReplicas(nodes []ids.NodeID) []ids.NodeID { return nodes[:min(FileCopyCount, len(nodes))] }

// IsMoving reports whether the group is in either phase of a move.
func (g *FileGroup) IsMoving() bool { return len(g.Next) > 0 || g.IsSwitched }

// GetTarget returns the preference list that the group has after its move.
func (g *FileGroup) GetTarget() []ids.NodeID {
	if len(g.Next) > 0 {
		return g.Next
	}
	return g.Nodes
}

// GetMembers returns Nodes, followed by the other nodes that a search must include.
func (g *FileGroup) GetMembers() []ids.NodeID {
	members := slices.Clip(g.Nodes)
	if g.IsMoving() {
		for _, node := range slices.Concat(g.Former, g.Next) {
			if !slices.Contains(members, node) {
				members = append(members, node)
			}
		}
	}
	return members
}

// FileProgress is what a replica, or any member of a moving group, reports about one file group.
type FileProgress struct {
	Group ids.FileGroup
	// Version is the FileGroup.Version that the report refers to.
	Version uint64
	// IsCurrent is true for a replica that is not known to lack a file which a live member has.
	IsCurrent bool
	// CopiedFrom lists the members whose files a target replica has copied, after they had installed Version.
	CopiedFrom []ids.NodeID
	// MayHaveLostCopies is true from a start or the loss of a copy until the node has compared with every other member.
	MayHaveLostCopies bool
}
