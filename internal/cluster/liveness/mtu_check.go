package liveness

import "serafin.example/store/internal/base/ids"

// mtuCheck finds a route to a node of the peer site that delivers only small packets. Padding every heartbeat would
// fill a slow link, so a probe is padded only after a failed precheck. See journal/bugs/link-drops-large-packets.md.
type mtuCheck struct {
	// isRequested starts a check after the next reply to an unpadded probe.
	isRequested bool
	// isRunning is true while a padded probe is in flight. No probe is queued behind it, and no timeout in ticks
	// applies to it: the transport fails it once no bytes arrive, which tells a black hole from a slow link.
	isRunning bool
	// hasFailed pads every probe until one is answered, so the node stays unreachable.
	hasFailed bool
}

// isMTUCheckAllowed is false for an unreachable node, whose outage explains any failure.
func (t *target) isMTUCheckAllowed() bool { return !t.isUnreachable && !t.mtu.isRunning }

func (p *prober) recordPrecheckFailure(node ids.NodeID) {
	if t := p.byNode[node]; t != nil && t.isMTUCheckAllowed() {
		p.recordMTUFailure(t)
		p.sendProbe(t)
	}
}

// countAllowedMTUChecks returns how many more checks may start. The limit grows with the failures.
func (p *prober) countAllowedMTUChecks() int {
	failedCount := p.countTargets(func(t *target) bool { return t.mtu.hasFailed })
	return 1 + 2*failedCount - p.countTargets(func(t *target) bool { return t.mtu.isRunning && !t.mtu.hasFailed })
}

// probeBeforeMTUChecks sends the unpadded probes whose replies start the requested checks.
func (p *prober) probeBeforeMTUChecks() {
	allowedCount := p.countAllowedMTUChecks()
	for _, t := range p.targets {
		if allowedCount > 0 && t.mtu.isRequested && !t.isUnreachable {
			if allowedCount--; t.pendingCount == 0 {
				p.sendProbe(t)
			}
		}
	}
}

// advanceMTUCheck takes a reply of t. hasReturned is true if t was unreachable before it.
func (p *prober) advanceMTUCheck(t *target, sent probe, hasReturned bool) {
	switch {
	case sent.isMTUCheck:
		t.mtu = mtuCheck{}
	case hasReturned:
		t.mtu.isRequested = false
	case t.mtu.isRequested && p.countAllowedMTUChecks() > 0:
		p.queueProbe(t, true)
	}
}

// recordMTUFailure extends the first failure of t to a check of its whole site, since a vote needs most of that.
func (p *prober) recordMTUFailure(t *target) {
	if !t.mtu.hasFailed {
		for _, other := range p.targets {
			other.mtu.isRequested = other.isMTUCheckAllowed()
		}
	}
	t.mtu = mtuCheck{hasFailed: true}
}
