package memnet

import (
	"context"
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const testAddress, testRTT = "b1:1", 30 * time.Millisecond

type fixture struct {
	*Network
	dialer, acceptor *Host
	dialed, accepted net.Conn
}

func runFixture(t *testing.T, test func(*testing.T, fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := fixture{Network: New(testRTT)}
		f.dialer, f.acceptor = f.NewHost("a1", "a"), f.NewHost("b1", "b")
		listener, err := f.acceptor.Listen(testAddress)
		require.NoError(t, err)
		f.dialed, err = f.dialer.Dial(t.Context(), testAddress)
		require.NoError(t, err)
		f.accepted, err = listener.Accept()
		require.NoError(t, err)
		test(t, f)
	})
}

// transferByte waits up to a second for a byte at receiver.
func transferByte(t *testing.T, sender, receiver net.Conn) (time.Duration, error) {
	startTime := time.Now()
	_, _ = sender.Write([]byte{1}) // The read shows a failure.
	require.NoError(t, receiver.SetReadDeadline(startTime.Add(time.Second)))
	_, err := receiver.Read(make([]byte, 1))
	return time.Since(startTime), err
}

func TestDelaysAddUp(t *testing.T) {
	runFixture(t, func(t *testing.T, f fixture) {
		f.DelayRoute(Route{"a1", "b1"}, 100*time.Millisecond)
		f.dialer.SetLimits(Limits{SendDelay: 200 * time.Millisecond})
		elapsed, err := transferByte(t, f.dialed, f.accepted)
		require.NoError(t, err)
		require.Equal(t, 300*time.Millisecond+testRTT/2, elapsed.Truncate(time.Millisecond))
	})
}

func TestCutStallsOneDirectionAndLosesNoByte(t *testing.T) {
	runFixture(t, func(t *testing.T, f fixture) {
		f.CutRoute(Route{"a1", "b1"})
		_, err := transferByte(t, f.dialed, f.accepted)
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
		_, err = transferByte(t, f.accepted, f.dialed)
		require.NoError(t, err)
		require.NoError(t, f.dialed.Close())
		require.NoError(t, f.accepted.SetReadDeadline(time.Time{}))
		time.AfterFunc(time.Minute, f.HealRoutes)
		received, err := io.ReadAll(f.accepted)
		require.NoError(t, err)
		require.Equal(t, []byte{1}, received)
	})
}

func TestSilentHostSendsNoResetUntilItsSilenceEnds(t *testing.T) {
	runFixture(t, func(t *testing.T, f fixture) {
		f.acceptor.CloseSockets(SilentToOtherSites)
		_, err := transferByte(t, f.accepted, f.dialed)
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err = f.dialer.Dial(ctx, testAddress)
		require.ErrorIs(t, err, context.DeadlineExceeded)

		f.acceptor.CloseSockets(SilentToNone)
		_, err = transferByte(t, f.accepted, f.dialed)
		require.ErrorIs(t, err, io.EOF)
		_, err = f.dialer.Dial(t.Context(), testAddress)
		require.ErrorIs(t, err, syscall.ECONNREFUSED)
	})
}

func TestPowerLossDropsStalledBytes(t *testing.T) {
	runFixture(t, func(t *testing.T, f fixture) {
		f.CutRoute(Route{"a1", "b1"})
		_, err := f.dialed.Write([]byte{1})
		require.NoError(t, err)
		f.dialer.CloseSockets(SilentToAllSites)
		f.HealRoutes()
		f.dialer.CloseSockets(SilentToNone)
		received, err := io.ReadAll(f.accepted)
		require.NoError(t, err)
		require.Empty(t, received)
	})
}
