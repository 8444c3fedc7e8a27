package linkproxy

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"serafin.example/store/internal/base/ids"
)

var shortDelay = Options{RTT: 4 * time.Millisecond}

func newRandomBytes(seed byte, size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return data
}

// transferBytes writes data in pieces of varying size, and compares what receiver reads.
func transferBytes(group *errgroup.Group, sender, receiver net.Conn, data []byte) {
	group.Go(func() error {
		random := rand.New(rand.NewPCG(uint64(data[0]), 0))
		for remaining := data; len(remaining) > 0; {
			count, err := sender.Write(remaining[:min(len(remaining), 1+random.IntN(1<<random.IntN(18)))])
			if err != nil {
				return err
			}
			remaining = remaining[count:]
		}
		return nil
	})
	group.Go(func() error {
		received, err := readBytes(receiver, len(data), testTimeout)
		if err == nil && !bytes.Equal(data, received) {
			err = fmt.Errorf("the %d received bytes differ from those sent", len(data))
		}
		return err
	})
}

func TestStreamsStayIntactAcrossCuts(t *testing.T) {
	for name, options := range map[string]Options{"no delay": {}, "delay": shortDelay, "cap": {RTT: shortDelay.RTT, BandwidthMbit: 400}} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, options)
			var group errgroup.Group
			for index, protocol := range []string{recordProtocol, bulkProtocolPrefix, recordProtocol, bulkProtocolPrefix} {
				dialer, acceptor := f.openConnection(a1, b1, protocol)
				transferBytes(&group, dialer, acceptor, newRandomBytes(byte(2*index), 6<<20))
				transferBytes(&group, acceptor, dialer, newRandomBytes(byte(2*index+1), 6<<20))
			}
			for index := range 30 {
				f.Cut(Endpoint{Site: ids.Site(index % 2)}, Endpoint{Site: ids.Site(index % 2).GetPeer()}, index%3 == 0)
				time.Sleep(time.Millisecond)
				f.HoldBulk()
				f.Heal()
				time.Sleep(time.Millisecond)
			}
			require.NoError(t, group.Wait())
		})
	}
}

func TestEachDirectionTakesAtLeastHalfTheRTT(t *testing.T) {
	const rtt = 20 * time.Millisecond
	dialer, acceptor := startFixture(t, Options{RTT: rtt}).openConnection(a1, ids.Witness, recordProtocol)
	for range 10 {
		startTime := time.Now()
		requireDelivery(t, dialer, acceptor)
		require.GreaterOrEqual(t, time.Since(startTime), rtt/2)
		dialer, acceptor = acceptor, dialer
	}
}

func TestCapIsSharedBySite(t *testing.T) {
	const size, mbit = 1 << 20, 80
	f := startFixture(t, Options{BandwidthMbit: mbit})
	var group errgroup.Group
	startTime := time.Now()
	for source, target := range map[ids.NodeID]ids.NodeID{a1: b1, a2: ids.Witness} {
		dialer, acceptor := f.openConnection(source, target, bulkProtocolPrefix)
		transferBytes(&group, dialer, acceptor, newRandomBytes(1, size))
	}
	require.NoError(t, group.Wait())
	require.GreaterOrEqual(t, time.Since(startTime), 2*size*8*time.Microsecond/mbit)
}

func TestCloseFollowsLastBytes(t *testing.T) {
	f := startFixture(t, shortDelay)
	dialer, acceptor := f.openConnection(a1, b1, recordProtocol)
	writeText(t, acceptor, "last")
	require.NoError(t, acceptor.Close())
	requireText(t, dialer, "last")
	requireReadError(t, dialer, io.EOF)
	f.waitForConnectionCount(0)
}

func TestCutStallsOldAndNewConnections(t *testing.T) {
	f := startFixture(t, shortDelay)
	dialer, acceptor := f.openConnection(a1, b1, recordProtocol)
	witnessDialer, witnessAcceptor := f.openConnection(a1, ids.Witness, recordProtocol)
	f.Cut(Endpoint{Site: ids.SiteB}, Endpoint{Site: ids.SiteA}, false)
	writeText(t, dialer, "request")
	writeText(t, acceptor, "reply")
	hello := newClientHello(t, b1.GetCertificateName(), recordProtocol)
	newDialer := f.dialGateway(a2, hello)
	for _, receiver := range []net.Conn{dialer, acceptor, newDialer} {
		requireSilence(t, receiver)
	}
	requireDelivery(t, witnessDialer, witnessAcceptor)
	f.Heal()
	requireText(t, acceptor, "request")
	requireText(t, dialer, "reply")
	requireDelivery(t, f.acceptConnection(b1, hello), newDialer)
}

func TestOneWayCutStallsBytesAndCloseInOneDirection(t *testing.T) {
	f := startFixture(t, shortDelay)
	dialer, acceptor := f.openConnection(a1, b1, recordProtocol)
	f.Cut(Endpoint{Site: ids.SiteB}, Endpoint{Site: ids.SiteA}, true)
	writeText(t, acceptor, "reply")
	requireDelivery(t, dialer, acceptor)
	require.NoError(t, acceptor.Close())
	requireSilence(t, dialer)
	f.Heal()
	requireText(t, dialer, "reply")
	requireReadError(t, dialer, io.EOF)
}

func TestAbandonedConnectionsAreReleasedDuringFault(t *testing.T) {
	for name, applyFault := range map[string]func(*fixture){
		"cut":  func(f *fixture) { f.Cut(Endpoint{Site: ids.SiteA}, Endpoint{Site: ids.SiteB}, false) },
		"down": func(f *fixture) { f.SetDown(true, b1) },
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, shortDelay)
			applyFault(f)
			dialer := f.dialGateway(a1, newClientHello(t, b1.GetCertificateName(), recordProtocol))
			f.waitForConnectionCount(1)
			require.NoError(t, dialer.Close())
			f.waitForConnectionCount(0)
		})
	}
}

func TestDownProcessIsSilentUntilStarted(t *testing.T) {
	f := startFixture(t, Options{})
	survivingDialer, deadAcceptor := f.openConnection(a1, b1, recordProtocol)
	deadDialer, survivingAcceptor := f.openConnection(b1, a1, recordProtocol)
	otherDialer, otherAcceptor := f.openConnection(a1, ids.Witness, recordProtocol)
	f.SetDown(true, b1)
	require.NoError(t, deadAcceptor.Close())
	require.NoError(t, deadDialer.Close())
	lateDialer := f.dialGateway(a2, newClientHello(t, b1.GetCertificateName(), recordProtocol))
	f.waitForConnectionCount(4)
	survivors := []net.Conn{survivingDialer, survivingAcceptor, lateDialer}
	for _, survivor := range survivors {
		writeText(t, survivor, "unanswered")
		requireSilence(t, survivor)
	}
	requireDelivery(t, otherDialer, otherAcceptor)
	f.SetDown(false, b1)
	for _, survivor := range survivors {
		requireReadError(t, survivor, syscall.ECONNRESET)
	}
	dialer, acceptor := f.openConnection(a1, b1, recordProtocol)
	requireDelivery(t, acceptor, dialer)
}

func TestBytesStalledByCutAreLostWithSender(t *testing.T) {
	f := startFixture(t, shortDelay)
	dialer, acceptor := f.openConnection(a1, b1, recordProtocol)
	f.Cut(Endpoint{Site: ids.SiteA}, Endpoint{Site: ids.SiteB}, false)
	writeText(t, dialer, "lost")
	f.SetDown(true, a1)
	f.SetDown(false, a1)
	requireSilence(t, acceptor)
	f.Heal()
	requireReadError(t, acceptor, syscall.ECONNRESET)
}

func TestHoldStallsOnlyBulkConnections(t *testing.T) {
	f := startFixture(t, shortDelay)
	bulkDialer, bulkAcceptor := f.openConnection(a1, b1, bulkProtocolPrefix+"-stream")
	f.HoldBulk()
	writeText(t, bulkDialer, "file")
	writeText(t, bulkAcceptor, "chunk")
	recordDialer, recordAcceptor := f.openConnection(a1, b1, recordProtocol)
	requireDelivery(t, recordAcceptor, recordDialer)
	requireSilence(t, bulkAcceptor)
	requireSilence(t, bulkDialer)
	f.Heal()
	requireText(t, bulkAcceptor, "file")
	requireText(t, bulkDialer, "chunk")
}

func TestReceiverThatDoesNotReadBlocksSender(t *testing.T) {
	f := startFixture(t, shortDelay)
	dialer, acceptor := f.openConnection(a1, b1, bulkProtocolPrefix)
	data := newRandomBytes(1, 96<<20)
	require.NoError(t, dialer.SetWriteDeadline(time.Now().Add(time.Second)))
	count, err := dialer.Write(data)
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	_, byteCount := f.countResources()
	require.LessOrEqual(t, byteCount, maxStreamBytes+blockSize)
	requireText(t, acceptor, string(data[:count]))
}

func TestUnroutableConnectionsAreClosed(t *testing.T) {
	f := startFixture(t, shortDelay)
	requireReadError(t, f.dialGateway(a1, newClientHello(t, "b9"+ids.CertificateNameSuffix, recordProtocol)), io.EOF)
	requireReadError(t, f.dialGateway(a1, []byte("GET / HTTP/1.1\r\n\r\n")), io.EOF)
	require.NoError(t, f.listeners[b1].Close())
	requireReadError(t, f.dialGateway(a1, newClientHello(t, b1.GetCertificateName(), recordProtocol)), io.EOF)
	f.waitForConnectionCount(0)
}

func TestDelayCountsFromReceptionByTheKernel(t *testing.T) {
	f := startFixture(t, Options{RTT: time.Hour, BandwidthMbit: 1000})
	hello := newClientHello(t, b1.GetCertificateName(), recordProtocol)
	dialer, loop := f.dialGateway(a1, hello), f.loops[0]
	f.waitForConnectionCount(1)
	// The kernel enables timestamps asynchronously, so the first messages may have none.
	require.Eventually(t, func() bool {
		results := make(chan bool)
		loop.postTask(func() {
			startTime := loop.getTime()
			writeText(t, dialer, "message")
			time.Sleep(time.Millisecond)
			readTime := loop.getTime()
			for open := range loop.connections {
				count, _ := open.dialer.readBytes(make([]byte, blockSize))
				assert.True(t, count == 0 || open.dialer.receiveTime >= startTime, "receiveTime precedes the write")
				results <- count > 0 && open.dialer.receiveTime < readTime
			}
		})
		return <-results
	}, testTimeout, time.Millisecond)
}

func TestReadLagIsBounded(t *testing.T) {
	now := time.Now()
	require.Zero(t, computeReadLag(time.Time{}, now))
	require.Zero(t, computeReadLag(now.Add(time.Hour), now))
	require.Equal(t, time.Millisecond, computeReadLag(now.Add(-time.Millisecond), now))
	require.Equal(t, maxReadLag, computeReadLag(now.Add(-time.Hour), now))
}

func TestOnlyCutsAffectTrafficInsideSite(t *testing.T) {
	f := startFixture(t, Options{RTT: time.Hour})
	f.HoldBulk()
	dialer, acceptor := f.openConnection(a1, a2, bulkProtocolPrefix)
	f.Cut(Endpoint{Site: ids.SiteA, Node: a1}, Endpoint{Site: ids.SiteA}, true)
	writeText(t, dialer, "stalled")
	requireSilence(t, acceptor)
	requireDelivery(t, acceptor, dialer)
	f.Heal()
	requireText(t, acceptor, "stalled")
	f.SetDown(true, a2)
	require.NoError(t, acceptor.Close())
	requireReadError(t, dialer, io.EOF)
}
