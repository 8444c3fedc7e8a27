package tcpsocket

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDialSucceedsWithinOneIntervalAfterAPartition(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		healTime := time.Now().Add(1100 * time.Millisecond)
		_, err := dialRepeatedly(t.Context(), func(ctx context.Context) (net.Conn, error) {
			if time.Now().Before(healTime) {
				<-ctx.Done()
				return nil, ctx.Err()
			}
			return &net.TCPConn{}, nil
		})
		require.NoError(t, err)
		require.Less(t, time.Since(healTime), dialInterval)
	})
}
