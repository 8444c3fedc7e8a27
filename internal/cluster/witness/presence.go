package witness

import (
	"slices"
	"time"

	"serafin.example/store/internal/base/ids"
)

const (
	tickInterval = 100 * time.Millisecond
	// silenceTicks ends before the surviving site reaches its own verdict, so its first request succeeds.
	silenceTicks = 7
	// reconnectTicks covers a dial that began during an outage of the witness (2 s) and one heartbeat.
	reconnectTicks = 25
	// fenceClaimTicks covers the commit of a fence. After that the site's nodes report it at each heartbeat.
	fenceClaimTicks = 50
)

// presence decides which site is gone. It counts the witness's own ticks, so a pause is no evidence.
type presence struct {
	// silentTicks holds the ticks since the last heartbeat of each member, up to silenceTicks.
	silentTicks [2]map[ids.NodeID]int
	// isSeparated has HeartbeatRequest.IsSeparated of each node's latest heartbeat.
	isSeparated map[ids.NodeID]bool
	// remainingReconnectTicks is positive while a silent site may only be slower to reconnect than its peer:
	// after a start, and after a time in which both were silent.
	remainingReconnectTicks int
	// contactTicks counts the ticks, up to reconnectTicks, since all nodes were last silent.
	contactTicks int
	// remainingQueryTicks is positive after a query. That is contact too: a node that is not admitted sends no heartbeats.
	remainingQueryTicks int
	// remainingFenceTicks is positive while a site counts as fenced.
	remainingFenceTicks [2]int
}

func newPresence(nodes []ids.NodeID) *presence {
	p := &presence{silentTicks: [2]map[ids.NodeID]int{{}, {}}, isSeparated: map[ids.NodeID]bool{}, remainingReconnectTicks: reconnectTicks}
	for _, node := range nodes {
		p.silentTicks[node.GetSite()][node] = silenceTicks
	}
	return p
}

// setNodes replaces the members of both sites. A new member counts as heard, because it has just
// joined its site, unless that site is silent.
func (p *presence) setNodes(nodes []ids.NodeID) {
	silentTicks := [2]map[ids.NodeID]int{{}, {}}
	for _, node := range nodes {
		tickCount, isKnown := p.silentTicks[node.GetSite()][node]
		if !isKnown && p.isSilent(node.GetSite()) {
			tickCount = silenceTicks
		}
		silentTicks[node.GetSite()][node] = tickCount
	}
	p.silentTicks = silentTicks
}

func (p *presence) recordHeartbeat(node ids.NodeID) {
	if _, isMember := p.silentTicks[node.GetSite()][node]; isMember {
		p.silentTicks[node.GetSite()][node] = 0
	}
}

func (p *presence) advanceTick() {
	for index, site := range p.silentTicks {
		p.remainingFenceTicks[index] = max(p.remainingFenceTicks[index]-1, 0)
		for node, tickCount := range site {
			site[node] = min(tickCount+1, silenceTicks)
		}
	}
	p.contactTicks = min(p.contactTicks+1, reconnectTicks)
	p.remainingQueryTicks = max(p.remainingQueryTicks-1, 0)
	if p.remainingQueryTicks == 0 && len(p.listHeardNodes(ids.SiteA)) == 0 && len(p.listHeardNodes(ids.SiteB)) == 0 {
		p.contactTicks = 0
	}
	switch isSilentA, isSilentB := p.isSilent(ids.SiteA), p.isSilent(ids.SiteB); {
	case isSilentA && isSilentB:
		p.remainingReconnectTicks = reconnectTicks
	case isSilentA || isSilentB:
		p.remainingReconnectTicks = max(p.remainingReconnectTicks-1, 0)
	default:
		p.remainingReconnectTicks = 0
	}
}

// isSilent reports whether most nodes of site are silent.
func (p *presence) isSilent(site ids.Site) bool {
	silentCount := 0
	for _, tickCount := range p.silentTicks[site] {
		if tickCount == silenceTicks {
			silentCount++
		}
	}
	return 2*silentCount > len(p.silentTicks[site])
}

// isSettled reports whether each site has either been heard or has had the time to reconnect.
func (p *presence) isSettled() bool { return p.remainingReconnectTicks == 0 }

func (p *presence) isGone(site ids.Site) bool { return p.isSettled() && p.isSilent(site) }

// exchangePresence records the fence of site, and describes its peer. Of two claims only the first counts.
func (p *presence) exchangePresence(site ids.Site, state FenceState) *Presence {
	p.remainingQueryTicks = silenceTicks
	peer := &Presence{IsFenced: p.remainingFenceTicks[site.GetPeer()] > 0, IsSettled: p.hasHeardRunningNodes(), HeardNodes: p.listHeardNodes(site.GetPeer())}
	for _, node := range peer.HeardNodes {
		if p.isSeparated[ids.NodeID(node)] {
			peer.SeparatedCount++
		}
	}
	switch {
	case state == fenceInForce:
		p.remainingFenceTicks[site] = silenceTicks
	case state == FenceClaimed && !peer.IsFenced:
		p.remainingFenceTicks[site] = fenceClaimTicks
	}
	return peer
}

// hasHeardRunningNodes reports whether every node has had the time to reconnect, even if no site has a majority.
func (p *presence) hasHeardRunningNodes() bool { return p.contactTicks == reconnectTicks }

func (p *presence) listHeardNodes(site ids.Site) (nodes []uint32) {
	for node, tickCount := range p.silentTicks[site] {
		if tickCount < silenceTicks {
			nodes = append(nodes, uint32(node))
		}
	}
	slices.Sort(nodes)
	return nodes
}
