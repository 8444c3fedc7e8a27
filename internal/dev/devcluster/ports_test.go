package devcluster

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

// Programs find a free port by listening on port 0, close the listener, and bind that port later. No placeholder prevents that bind.
func TestReservationAvoidsPortsThatTheKernelOffersToOtherPrograms(t *testing.T) {
	isOffered := map[int]bool{}
	for range 3000 {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		isOffered[listener.Addr().(*net.TCPAddr).Port] = true
		require.NoError(t, listener.Close())
	}
	var ports portReservations
	defer ports.releasePorts()
	for range 100 {
		port, err := ports.reservePreferredPort("")
		require.NoError(t, err)
		require.False(t, isOffered[port], "port %d was offered to another program", port)
	}
}
