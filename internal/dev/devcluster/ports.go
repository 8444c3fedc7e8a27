package devcluster

import (
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"

	"golang.org/x/sys/unix"
)

var loopbackAddress = netip.AddrFrom4([4]byte{127, 0, 0, 1})

// portReservations keeps loopback TCP ports available to child processes, also while those are down.
//
// Each port has a placeholder socket that is bound but does not listen. The kernel then assigns the port to
// no other socket, refuses connections to it, and lets a listener with SO_REUSEADDR bind it explicitly. An
// abstract Unix socket named after the port excludes other local clusters that request it explicitly.
type portReservations struct{ held []io.Closer }

// reserveFreePort prefers the ports above Linux's default ephemeral range. Another program may have been assigned
// one inside that range and have closed it, and the placeholder does not keep that program from binding it later.
func (r *portReservations) reserveFreePort() (int, error) {
	const firstPort, attemptCount = 61000, 32
	for range attemptCount {
		if port, err := r.reservePort(firstPort + rand.IntN(math.MaxUint16+1-firstPort)); err == nil {
			return port, nil
		}
	}
	return r.reservePort(0)
}

// reservePort reserves port, or an ephemeral port if port is 0.
func (r *portReservations) reservePort(port int) (int, error) {
	descriptor, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return 0, fmt.Errorf("create placeholder socket: %w", err)
	}
	placeholder := os.NewFile(uintptr(descriptor), "port placeholder")
	boundPort, err := bindPlaceholder(descriptor, port)
	var lock net.PacketConn
	if err == nil {
		lock, err = net.ListenPacket("unixgram", fmt.Sprintf("@serafin-dev/port/%d", boundPort))
	}
	if err != nil {
		return 0, errors.Join(fmt.Errorf("reserve port %d: %w", port, err), placeholder.Close())
	}
	r.held = append(r.held, placeholder, lock)
	return boundPort, nil
}

func bindPlaceholder(descriptor, port int) (int, error) {
	// With SO_REUSEADDR, the TIME_WAIT sockets of a previous run do not prevent the bind. A listener does.
	if err := unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1); err != nil {
		return 0, err
	}
	if err := unix.Bind(descriptor, &unix.SockaddrInet4{Addr: loopbackAddress.As4(), Port: port}); err != nil {
		return 0, err
	}
	address, err := unix.Getsockname(descriptor)
	if err != nil {
		return 0, err
	}
	return address.(*unix.SockaddrInet4).Port, nil
}

// reservePreferredPort reserves the port of previousAddress if possible, and otherwise a free port.
func (r *portReservations) reservePreferredPort(previousAddress string) (int, error) {
	if previous, err := netip.ParseAddrPort(previousAddress); err == nil {
		if port, err := r.reservePort(int(previous.Port())); err == nil {
			return port, nil
		}
	}
	return r.reserveFreePort()
}

func (r *portReservations) releasePorts() {
	for _, socket := range r.held {
		_ = socket.Close()
	}
	r.held = nil
}
