package tcpsocket

// Once BBR has left its startup phase, it paces a connection at its past rate. For single files that is about one
// file per round trip, however fast the network is. See journal/bbr-restart.md.

import (
	"time"

	"golang.org/x/sys/unix"
)

const (
	minBBRRestartInterval = time.Second
	// minPacedWriteSize is the length of a full TLS record.
	minPacedWriteSize = 16 << 10
	// maxIdlePacketCount allows for the headers that precede a file.
	maxIdlePacketCount = 2
)

// restartIdleBBR precedes a write of writeSize bytes, and requires c.writer.mutex. A connection that a slow link keeps busy retains its estimate.
func (c *connection) restartIdleBBR(writeSize int) {
	if writeSize < minPacedWriteSize || time.Since(c.bbrRestartTime) < minBBRRestartInterval {
		return
	}
	if info := ReadTCPInfo(c); info == nil || info.Unacked > maxIdlePacketCount || info.Notsent_bytes > 0 {
		return
	}
	c.bbrRestartTime = time.Now()
	// A failure leaves a connection that works.
	_ = c.raw.Control(func(descriptor uintptr) {
		if algorithm, _ := unix.GetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION); algorithm == "bbr" {
			// Linux initializes an algorithm only when it replaces another.
			_ = unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno")
			_ = unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, algorithm)
		}
	})
}
