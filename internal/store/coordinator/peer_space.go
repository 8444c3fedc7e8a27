package coordinator

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/domain/placement"
)

const (
	// Files are refused for at most peerSpaceRefusalTime after a write has timed out, so only writes that fail anyway keep a refusal in force.
	peerSpaceRefusalTime = 30 * time.Second
	// The peer site is asked this often during a refusal, and once per peerSpaceRefusalTime otherwise.
	peerSpaceQueryInterval = time.Second
)

// peerSpaceGuard turns the timeouts that a full peer site causes, if it cannot fence itself, into immediate refusals.
type peerSpaceGuard struct {
	status *StatusAggregator

	mutex                         sync.Mutex
	fullNodes                     []ids.NodeID
	refusalEndTime, nextQueryTime time.Time
}

// recordResult takes the result of a write that has waited for the peer site.
func (g *peerSpaceGuard) recordResult(err error) {
	if failure, ok := errors.AsType[*problem.Error](err); !errors.Is(err, context.DeadlineExceeded) && (!ok || failure.Reason != problem.ReasonTimeout) {
		return
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.refusalEndTime = time.Now().Add(peerSpaceRefusalTime)
	g.startQueryIfDue()
}

// checkPeerSpace does not block.
func (g *peerSpaceGuard) checkPeerSpace() error {
	isPeerGone := g.status.options.Liveness.IsPeerSiteGone()
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.fullNodes == nil || isPeerGone || time.Now().After(g.refusalEndTime) {
		g.fullNodes = nil
		return nil
	}
	g.startQueryIfDue()
	return problem.Unavailablef(problem.ReasonDiskFull, "site %s cannot store the file, because the disks of %v are full", g.status.site.GetPeer(), g.fullNodes)
}

// startQueryIfDue requires g.mutex.
func (g *peerSpaceGuard) startQueryIfDue() {
	if time.Now().Before(g.nextQueryTime) {
		return
	}
	g.nextQueryTime = time.Now().Add(peerSpaceRefusalTime)
	go func() {
		fullNodes := listBlockingFullNodes(g.status.fetchPeerSummary())
		g.mutex.Lock()
		defer g.mutex.Unlock()
		if g.fullNodes = fullNodes; fullNodes != nil {
			g.nextQueryTime = time.Now().Add(peerSpaceQueryInterval)
		}
	}()
}

// listBlockingFullNodes returns nil if a write quorum of the nodes of site has space. site may be nil.
func listBlockingFullNodes(site *Summary) (fullNodes []ids.NodeID) {
	if len(site.GetLiveNodes())-len(site.GetFullNodes()) < placement.FileWriteQuorum {
		for _, node := range slices.Sorted(slices.Values(site.GetFullNodes())) {
			fullNodes = append(fullNodes, ids.NodeID(node))
		}
	}
	return fullNodes
}
