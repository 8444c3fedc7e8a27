package tcpsocket

// Linux enlarges a receive buffer by what the application has read in one round trip, so the first files on a
// connection between the sites each take several. See journal/cold-connections.md.

import (
	"net"

	"golang.org/x/sys/unix"
)

// initialReceiveWindow holds two files of the largest size that crosses beside its step.
const initialReceiveWindow = 2 << 20

// EnlargeReceiveBuffer raises the limit of a TCP connection's receive buffer, which allocates no memory. No read may be waiting.
// It uses SO_RCVLOWAT, because SO_RCVBUF is capped by net.core.rmem_max and ends the kernel's tuning.
func EnlargeReceiveBuffer(socket net.Conn) {
	if c, isWrapped := Wrap(socket).(*connection); isWrapped {
		// These calls fail only for a closed connection.
		_ = c.raw.Control(func(descriptor uintptr) {
			_ = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_RCVLOWAT, initialReceiveWindow)
			_ = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_RCVLOWAT, 1)
		})
	}
}
