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

// FileEvidence tells which sites are known to need no file from a node that has failed.
type FileEvidence struct {
	// IsPeerComplete means that the peer site holds every file that this site has acknowledged.
	IsPeerComplete bool
	// IsSiteComplete means that this site has compared every file group with the peer site, and is owed no file.
	IsSiteComplete bool
	// PeerGeneration rises whenever a shard of the peer site is seeded. It is valid if either other field is set.
	PeerGeneration uint64
	// PeerTokens is valid together with PeerGeneration. It is empty before cluster version 3.
	PeerTokens FileTokens
}

// FileTokens maps the ids.NodeID of each live node of a site to a number that changes whenever the node may have
// lost a copy. That number is 0 while the node may lack files.
type FileTokens map[uint32]uint64

// CombineTokens returns the nodes of t and later, with 0 for each whose token differs.
func (t FileTokens) CombineTokens(later FileTokens) FileTokens {
	common := FileTokens{}
	for _, tokens := range []FileTokens{t, later} {
		for node, token := range tokens {
			if t[node] != later[node] {
				token = 0
			}
			common[node] = token
		}
	}
	return common
}

// MayHaveLostFiles reports whether the nodes with token 0 could be the two holders of a file.
func (t FileTokens) MayHaveLostFiles() bool {
	unknownCount := 0
	for _, token := range t {
		if token == 0 {
			unknownCount++
		}
	}
	return unknownCount > 1
}

// MayHaveLostFilesSince reports whether a file that the site held at earlier could be gone. A node that has joined since
// replaces a copy only after all replicas have the file, so it matters only if all of them may have lost theirs.
func (t FileTokens) MayHaveLostFilesSince(earlier FileTokens) bool {
	combined, uncertainCount := earlier.CombineTokens(t), 0
	for node, token := range combined {
		if token == 0 {
			uncertainCount++
		}
		if _, wasListed := earlier[node]; !wasListed {
			delete(combined, node)
		}
	}
	return combined.MayHaveLostFiles() || uncertainCount >= FileCopyCount
}
