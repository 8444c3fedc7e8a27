package tcpsocket

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestLargeWriteRestartsBBROnAnIdleConnection(t *testing.T) {
	// The kernel scales the gain by 256. It is over 2 only during the startup.
	const minStartupGain, bytesPerSecond = 2 * 256, 10 << 20
	client, server := connectPair(t)
	go func() { _, _ = io.Copy(io.Discard, server) }()
	var descriptor int
	require.NoError(t, client.(*connection).raw.Control(func(open uintptr) { descriptor = int(open) }))
	if err := unix.SetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr"); err != nil {
		t.Skipf("BBR is not available: %v", err)
	}
	require.NoError(t, unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_MAX_PACING_RATE, bytesPerSecond))
	waitForPhase := func(isStartup bool, writeSize int, pause time.Duration) {
		require.Eventually(t, func() bool {
			_, writeErr := client.Write(make([]byte, writeSize))
			info, err := unix.GetsockoptTCPCCBBRInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_CC_INFO)
			return writeErr == nil && err == nil && info.Pacing_gain > minStartupGain == isStartup
		}, 30*time.Second, pause, "expected isStartup %t", isStartup)
	}
	waitForPhase(false, 4<<20, time.Millisecond)
	waitForPhase(true, minPacedWriteSize, 100*time.Millisecond)
}
