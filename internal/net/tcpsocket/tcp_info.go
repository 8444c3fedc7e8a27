package tcpsocket

import (
	"net"

	"golang.org/x/sys/unix"
)

// ReadTCPInfo returns nil unless socket is an open TCP connection, or the result of Wrap for one.
func ReadTCPInfo(socket net.Conn) (info *unix.TCPInfo) {
	if c, isWrapped := Wrap(socket).(*connection); isWrapped {
		_ = c.raw.Control(func(descriptor uintptr) { // It fails only for a closed connection.
			if result, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				info = result
			}
		})
	}
	return info
}
