package nodesockets

import (
	"math"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// heldLowWatermark is the number of received bytes from which a held socket is readable anyway.
	heldLowWatermark = 2 << 20
	unlimitedRate    = -1
	bytesPerMegabit  = 1e6 / 8
)

// holdOption is a socket option that holds back one direction of a connection.
type holdOption struct {
	level, name, heldValue, releasedValue int
	// queueRequest is the ioctl that counts the held bytes.
	queueRequest uint
}

var holdOptions = [...]holdOption{
	{unix.SOL_SOCKET, unix.SO_RCVLOWAT, heldLowWatermark, 1, unix.SIOCINQ},
	{unix.IPPROTO_TCP, unix.TCP_CORK, 1, 0, unix.SIOCOUTQNSD},
}

func (o holdOption) setHeld(socket int, isHeld bool) {
	value := o.releasedValue
	if isHeld {
		value = o.heldValue
	}
	_ = unix.SetsockoptInt(socket, o.level, o.name, value) // Both options are valid in every TCP state.
}

// holdState decides when one direction of a client's connection is held.
type holdState struct {
	// startTime is when the queued bytes were first seen, or zero.
	startTime  time.Time
	isReleased bool
}

// updateState releases queued bytes once they are due, and holds again once they have left. It reports a change.
func (h *holdState) updateState(queuedByteCount int, limits Limits, now time.Time) (hasChanged bool) {
	wasReleased := h.isReleased
	switch {
	case queuedByteCount == 0:
		*h = holdState{}
	case h.startTime.IsZero():
		h.startTime = now
	case now.Sub(h.startTime) >= limits.Delay+limits.getTransmissionTime(queuedByteCount):
		h.isReleased = true
	}
	return h.isReleased != wasReleased
}

func (l Limits) getTransmissionTime(byteCount int) time.Duration {
	if l.BandwidthMbit == 0 {
		return 0
	}
	return time.Duration(byteCount) * time.Second / time.Duration(l.BandwidthMbit*bytesPerMegabit)
}

// clientSocket is a node's API listener, whose options new connections inherit, or its end of a client's connection.
type clientSocket struct {
	descriptor int
	isListener bool
	limits     Limits
	holds      [len(holdOptions)]holdState
}

func (s *clientSocket) setLimits(limits Limits) {
	s.limits, s.holds = limits, [len(holdOptions)]holdState{}
	for _, option := range holdOptions {
		option.setHeld(s.descriptor, limits != Limits{})
	}
	rate := unlimitedRate
	if limits.BandwidthMbit > 0 {
		rate = min(limits.BandwidthMbit*bytesPerMegabit, math.MaxInt32)
	}
	_ = unix.SetsockoptInt(s.descriptor, unix.SOL_SOCKET, unix.SO_MAX_PACING_RATE, rate) // An MPTCP listener lacks the option.
}

// clientSockets holds a copy of each API socket of a slow node.
type clientSockets map[inode]*clientSocket

// updateSockets applies limits to the API sockets in table, and drops those that the node has closed.
func (c clientSockets) updateSockets(table *socketTable, limits Limits) {
	for id := range c {
		if _, isOpen := table.entries[id]; !isOpen {
			c.releaseSocket(id)
		}
	}
	for id, entry := range table.entries {
		if known := c[id]; known != nil && known.limits != limits {
			known.setLimits(limits)
		} else if known == nil && entry.local == table.APIAddress {
			if descriptor, err := table.openSocket(id); err == nil {
				c[id] = &clientSocket{descriptor: descriptor, isListener: !entry.remote.IsValid()}
				c[id].setLimits(limits)
			}
		}
	}
}

func (c clientSockets) releaseSocket(id inode) {
	c[id].setLimits(Limits{})
	closeSockets(c[id].descriptor)
	delete(c, id)
}

func (c clientSockets) releaseSockets() {
	for id := range c {
		c.releaseSocket(id)
	}
}

// hasAcceptBacklog reports whether the node has yet to accept a connection.
func (c clientSockets) hasAcceptBacklog() bool {
	for _, socket := range c {
		// For a listener, Unacked is the length of the accept queue.
		if socket.isListener && getTCPInfo(socket.descriptor).Unacked > 0 {
			return true
		}
	}
	return false
}

func (c clientSockets) releaseDueBytes() {
	for _, socket := range c {
		if socket.isListener || socket.limits == (Limits{}) {
			continue
		}
		for index, option := range holdOptions {
			byteCount, _ := unix.IoctlGetUint32(socket.descriptor, option.queueRequest) // Fails only for a listener.
			if hold := &socket.holds[index]; hold.updateState(int(byteCount), socket.limits, time.Now()) {
				option.setHeld(socket.descriptor, !hold.isReleased)
			}
		}
	}
}
