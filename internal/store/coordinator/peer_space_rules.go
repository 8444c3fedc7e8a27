package coordinator

import (
	"slices"
	"time"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/placement"
)

const (
	// peerFenceTimeout is how long a file waits for a site that has just filled to fence itself.
	peerFenceTimeout = 3 * time.Second
	// fullReportTimeout is how long a refused file waits for the reports of nodes that have just filled.
	fullReportTimeout = time.Second
)

// peerSpace is what the reports of full disks say about the peer site. The zero value restricts nothing.
type peerSpace struct {
	fullNodes []ids.NodeID
	// age is the time since the last change to fullNodes.
	age time.Duration
	// mayRefuseFiles means that some file group can lack a write quorum, and refusesAllFiles that each one does.
	mayRefuseFiles, refusesAllFiles bool
}

// judgePeerSpace assumes file groups without substitutes, because the placement of the peer site is unknown.
func judgePeerSpace(members, fullNodes []ids.NodeID, isUp func(ids.NodeID) bool, age time.Duration) peerSpace {
	writableCount := 0
	for _, node := range members {
		if isUp(node) && !slices.Contains(fullNodes, node) {
			writableCount++
		}
	}
	refusesAllFiles := len(members)-len(fullNodes) < placement.GetFileWriteQuorum(len(members))
	return peerSpace{fullNodes, age, refusesAllFiles || len(members)-writableCount >= placement.FileWriteQuorum, refusesAllFiles}
}

// isRefusalFinal decides for a file that the peer site has refused for refusalDuration.
func (s peerSpace) isRefusalFinal(refusalDuration time.Duration) bool {
	if s.mayRefuseFiles {
		return s.age >= peerFenceTimeout
	}
	return refusalDuration >= fullReportTimeout
}
