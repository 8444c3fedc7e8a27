package witness

import (
	"time"

	"serafin.example/store/internal/ids"
)

const (
	tickInterval = 100 * time.Millisecond
	// silenceTicks ends before the surviving site reaches its own verdict, so its first request succeeds.
	silenceTicks = 7
	// reconnectTicks covers a dial that began during an outage of the witness (2 s) and one heartbeat.
	reconnectTicks = 25
)

// presence decides which site is gone. It counts the witness's own ticks, so a pause is no evidence.
type presence struct {
	// silentTicks holds the ticks since the last heartbeat of each member, up to silenceTicks.
	silentTicks [2]map[ids.NodeID]int
	// remainingReconnectTicks is positive while a silent site may only be slower to reconnect than its peer:
	// after a start, and after a time in which both were silent.
	remainingReconnectTicks int
}

func newPresence(nodes []ids.NodeID) *presence {
	p := &presence{silentTicks: [2]map[ids.NodeID]int{{}, {}}, remainingReconnectTicks: reconnectTicks}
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
	for _, site := range p.silentTicks {
		for node, tickCount := range site {
			site[node] = min(tickCount+1, silenceTicks)
		}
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
