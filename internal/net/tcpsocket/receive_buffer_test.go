package tcpsocket

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestEnlargedReceiveBufferDeliversSingleBytes(t *testing.T) {
	client, _ := connectPair(t)
	getOption := func(option int) (value int) {
		var err error
		require.NoError(t, client.(*connection).raw.Control(func(descriptor uintptr) { value, err = unix.GetsockoptInt(int(descriptor), unix.SOL_SOCKET, option) }))
		require.NoError(t, err)
		return value
	}
	defaultSize := getOption(unix.SO_RCVBUF)
	EnlargeReceiveBuffer(client)
	require.Greater(t, getOption(unix.SO_RCVBUF), min(defaultSize, initialReceiveWindow))
	require.Equal(t, 1, getOption(unix.SO_RCVLOWAT))
}
