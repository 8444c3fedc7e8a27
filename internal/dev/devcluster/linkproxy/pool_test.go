package linkproxy

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/net/transport"
)

func TestWorkersHaveDescriptorsForEveryConnection(t *testing.T) {
	for _, current := range []struct {
		nodesPerSite, descriptorLimit, expectedCount int
		options                                      Options
	}{
		{12, 20_000, 0, Options{}},
		{40, 20_000, 5, Options{}},
		{40, 20_000, 9, Options{ForwardsInsideSites: true}},
		{40, 20_000, 1, Options{BandwidthMbit: 100}},
		{40, 1 << 20, 0, Options{}},
	} {
		current.options.Targets = newTargets(current.nodesPerSite)
		workerCount, err := countWorkers(current.options, current.descriptorLimit)
		require.NoError(t, err)
		require.Equal(t, current.expectedCount, workerCount)
	}
	_, err := StartPool(Options{Targets: newTargets(40)}, 1024, nil)
	require.ErrorContains(t, err, "up to 984 file descriptors for each of 81 processes, but the limit is 1024")
}

func newTargets(nodesPerSite int) map[ids.NodeID]netip.AddrPort {
	targets := map[ids.NodeID]netip.AddrPort{ids.Witness: {}}
	for index := range uint16(nodesPerSite) {
		targets[ids.NewNodeID(ids.SiteA, index+1)], targets[ids.NewNodeID(ids.SiteB, index+1)] = netip.AddrPort{}, netip.AddrPort{}
	}
	return targets
}

// poolFixture has one worker process for each gateway.
type poolFixture struct {
	*fixture
	pool       *Pool
	workerPIDs []int
	errors     chan error
}

func startPoolFixture(t *testing.T) *poolFixture {
	const descriptorLimit = 128
	f := &poolFixture{fixture: startFixture(t, Options{}), errors: make(chan error, 16)}
	var err error
	f.pool, err = StartPool(f.options, descriptorLimit, func(err error) { f.errors <- err })
	require.NoError(t, err)
	t.Cleanup(f.pool.Close)
	f.workerPIDs = listWorkerPIDs()
	require.Len(t, f.workerPIDs, len(f.listeners))
	for _, pid := range f.workerPIDs {
		require.NoError(t, unix.Prlimit(pid, unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: descriptorLimit, Max: descriptorLimit}, nil))
	}
	return f
}

// listWorkerPIDs returns the workers that are children of this process.
func listWorkerPIDs() (pids []int) {
	directories, _ := filepath.Glob("/proc/[0-9]*")
	for _, directory := range directories {
		if status, _ := os.ReadFile(directory + "/status"); !strings.Contains(string(status), fmt.Sprintf("\nPPid:\t%d\n", os.Getpid())) {
			continue
		}
		if arguments, _ := os.ReadFile(directory + "/cmdline"); string(arguments) == workerProgramName+"\x00" {
			pid, _ := strconv.Atoi(filepath.Base(directory))
			pids = append(pids, pid)
		}
	}
	return pids
}

func (f *poolFixture) dialTarget(source, target ids.NodeID) (dialer net.Conn, hello []byte) {
	dialer, err := net.Dial("tcp", f.pool.GetGatewayAddress(source))
	require.NoError(f.tb, err)
	f.tb.Cleanup(func() { _ = dialer.Close() })
	hello = newClientHello(f.tb, target.GetCertificateName(), recordProtocol)
	writeText(f.tb, dialer, string(hello))
	return dialer, hello
}

func (f *poolFixture) waitForFailure() error {
	select {
	case err := <-f.errors:
		return err
	case <-time.After(testTimeout):
		return nil
	}
}

// The 84 connections need 168 descriptors, which exceeds the limit of one worker.
func TestPoolForwardsAndCutsAllChannelsWithinTheDescriptorLimit(t *testing.T) {
	f := startPoolFixture(t)
	var crossSiteConnections [][2]net.Conn
	for _, pair := range [][2]ids.NodeID{{a1, b1}, {a2, b1}, {b1, a1}, {b1, a2}, {a1, ids.Witness}, {a2, ids.Witness}, {b1, ids.Witness}} {
		for index := range transport.MaxConnectionsPerNode {
			dialer, hello := f.dialTarget(pair[0], pair[1])
			acceptor := f.acceptConnection(pair[1], hello)
			requireDelivery(t, acceptor, dialer)
			if index == 0 && pair[1] != ids.Witness {
				crossSiteConnections = append(crossSiteConnections, [2]net.Conn{dialer, acceptor})
			}
		}
	}
	f.pool.Cut(Endpoint{Site: ids.SiteA}, Endpoint{Site: ids.SiteB}, false)
	for _, ends := range crossSiteConnections {
		writeText(t, ends[0], "stalled")
		requireSilence(t, ends[1])
	}
	f.pool.Heal()
	for _, ends := range crossSiteConnections {
		requireText(t, ends[1], "stalled")
	}
	f.pool.Close()
	require.Empty(t, listWorkerPIDs())
	require.Empty(t, f.errors)
}

func TestPoolReportsExhaustedDescriptors(t *testing.T) {
	f := startPoolFixture(t)
	for range 100 {
		f.dialTarget(a1, b1)
	}
	require.ErrorContains(t, f.waitForFailure(), "too many open files; the limit is 128 file descriptors")
}

func TestPoolReportsExitOfWorker(t *testing.T) {
	f := startPoolFixture(t)
	require.NoError(t, unix.Kill(f.workerPIDs[0], unix.SIGKILL))
	require.ErrorContains(t, f.waitForFailure(), "the proxy of the local cluster has failed")
}

func TestStarvedLoopHasBoundedPendingConnections(t *testing.T) {
	f := startFixture(t, Options{})
	loop, blocked := f.messageLoops[0], make(chan struct{})
	ctx, unblockLoop := context.WithCancel(t.Context())
	defer unblockLoop()
	loop.postTask(func() { close(blocked); <-ctx.Done() })
	<-blocked
	hello := newClientHello(t, b1.GetCertificateName(), recordProtocol)
	for range 2 * maxPendingConnections {
		f.dialGateway(a1, hello)
	}
	countTasks := func() int {
		loop.taskMutex.Lock()
		defer loop.taskMutex.Unlock()
		return len(loop.tasks)
	}
	require.Eventually(t, func() bool { return countTasks() >= maxPendingConnections }, testTimeout, time.Millisecond)
	time.Sleep(silenceDuration)
	require.Equal(t, maxPendingConnections, countTasks())
	unblockLoop()
	f.waitForConnectionCount(2 * maxPendingConnections)
}
