package transport

import (
	"net"
	"os"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// These values apply between sites. See journal/packet-loss.md.
const (
	// No later packet reveals the loss of a message's last one. TCP repeats it after the round trip plus
	// minRetransmissionDelay, by default 200 ms.
	minRetransmissionDelay = 20 * time.Millisecond
	// maxAcknowledgementDelay is lower, so that a delayed acknowledgement causes no repetition.
	maxAcknowledgementDelay = 8 * time.Millisecond
	// Further bytes that wait for a full link stay in the write queue, where they can be canceled.
	maxUnsentSocketBytes = 2 * maxWriteSize
)

// applyLinkOptions ignores errors: Linux has the two timers since 6.15, and the first read reports a closed connection.
func (t *Transport) applyLinkOptions(c *connection, established net.Conn) {
	tcp, isTCP := established.(*net.TCPConn)
	if !isTCP || c.peer.GetSite() == t.options.Self.GetSite() || tcp.RemoteAddr().(*net.TCPAddr).IP.IsLoopback() {
		return
	}
	if raw, err := tcp.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { setLinkOptions(int(descriptor)) })
		c.losses.Store(&lossDetector{readLossCount: func() int64 { return readLossCount(raw) }})
	}
}

func setLinkOptions(descriptor int) {
	_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentSocketBytes)
	_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_DELACK_MAX_US, int(maxAcknowledgementDelay.Microseconds()))
	if keepsWindowWhileIdle(descriptor) {
		_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_RTO_MIN_US, int(minRetransmissionDelay.Microseconds()))
	}
}

// keepsWindowWhileIdle is false if TCP halves its congestion window for each retransmission timeout without traffic.
func keepsWindowWhileIdle(descriptor int) bool {
	algorithm, _ := unix.GetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION)
	setting, _ := os.ReadFile("/proc/sys/net/ipv4/tcp_slow_start_after_idle")
	return strings.HasPrefix(algorithm, "bbr") || strings.TrimSpace(string(setting)) == "0"
}
