package placement

// The replication of files within one site.
const (
	// FileCopyCount is the number of replicas of a file group.
	FileCopyCount = 3
	// FileWriteQuorum is the number of nodes of a preference list that hold an acknowledged file.
	FileWriteQuorum = 2
	// FileNodeCount is the length of a file group's preference list: its replicas, then substitutes.
	FileNodeCount = 5
)

// The replication of Raft groups, which are the shards and the site map.
const (
	// SmallGroupSize is the number of replicas at a site with fewer than largeSiteNodeCount nodes.
	SmallGroupSize = 3
	// LargeGroupSize is the number of replicas at any other site.
	LargeGroupSize     = 5
	largeSiteNodeCount = 7
)

// GetFileWriteQuorum is below FileWriteQuorum only at a site with one node.
func GetFileWriteQuorum(listLength int) int { return max(min(FileWriteQuorum, listLength), 1) }

// GetGroupSize returns the number of replicas of a Raft group at a site with nodeCount nodes.
func GetGroupSize(nodeCount int) int {
	if nodeCount >= largeSiteNodeCount {
		return LargeGroupSize
	}
	return min(SmallGroupSize, nodeCount)
}
