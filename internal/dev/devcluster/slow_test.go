package devcluster

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

// measureEcho returns the duration of a call with size bytes each way, from the node at nodeURL to target.
func measureEcho(nodeURL, target string, size int) (time.Duration, error) {
	response, err := (&http.Client{Timeout: testTimeout}).Get(fmt.Sprintf("%s/echo/%s/%d", nodeURL, target, size))
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		return 0, err
	}
	return time.ParseDuration(string(body))
}

func (c testCluster) requireEcho(sourceIndex int, target string) time.Duration {
	c.t.Helper()
	duration, err := measureEcho(c.readFile().Nodes[sourceIndex].URL, target, 1)
	require.NoError(c.t, err)
	return duration
}

func countDescriptors(t *testing.T) int {
	entries, err := os.ReadDir("/proc/self/fd")
	require.NoError(t, err)
	return len(entries)
}

func waitForSuspension(t *testing.T, pid int, isSuspended bool) {
	t.Helper()
	require.Eventually(t, func() bool { return (getProcessState(pid) == "T") == isSuspended }, testTimeout, time.Millisecond)
}

func requireSteadySuspension(t *testing.T, pid int, isSuspended bool) {
	t.Helper()
	require.Never(t, func() bool { return (getProcessState(pid) == "T") != isSuspended }, 3*minCPUPeriod, time.Millisecond)
}

func TestNodeCutAffectsOnlyThatRoute(t *testing.T) {
	c := startTestCluster(t, Options{Directory: t.TempDir()})
	for fault, targets := range map[string]struct{ silent, reachable string }{
		"cut a1 b": {"b2", "witness"}, "cut a1 witness": {"witness", "b1"}, "cut b a1 --one-way": {"b1", "witness"}, "cut a1 b3": {"b3", "b1"},
	} {
		c.waitForPing(targets.silent, pingSuccess)
		c.injectFault(fault)
		require.Contains(t, c.pingFromA1(targets.silent), pingSilence, fault)
		c.waitForPing(targets.reachable, pingSuccess)
		c.requireEcho(0, "a2")
		c.requireEcho(1, targets.silent)
		c.injectFault("heal")
		c.waitForPing(targets.silent, pingSuccess)
	}
}

func TestDelayAppliesToEstablishedAndNewConnections(t *testing.T) {
	const roundTrip = 2 * defaultSlowDelay
	c := startTestCluster(t, Options{Directory: t.TempDir()})
	routes := []struct {
		sourceIndex int
		target      string
	}{{0, "a2"}, {1, "a1"}, {0, "b1"}, {3, "a1"}, {0, "witness"}}
	for _, route := range routes {
		c.requireEcho(route.sourceIndex, route.target)
	}
	c.injectFault("slow a1")
	for _, route := range routes {
		require.GreaterOrEqual(t, c.requireEcho(route.sourceIndex, route.target), roundTrip, route)
	}
	// A call of a1 to itself uses no connection but the client's. The first bytes of a new connection may pass at once.
	for _, target := range []string{"a1", "a3"} {
		require.Eventually(t, func() bool {
			startTime := time.Now()
			callDuration := c.requireEcho(0, target)
			return time.Since(startTime)-callDuration >= roundTrip && (target == "a1" || callDuration >= roundTrip)
		}, testTimeout, pollInterval, target)
	}
}

func TestBandwidthCapIsSharedByAllConnections(t *testing.T) {
	const size, transmissionTime = 250_000, 200 * time.Millisecond
	c := startTestCluster(t, Options{Directory: t.TempDir()})
	sources := c.readFile().Nodes[1:4]
	for index := range sources {
		c.requireEcho(index+1, "a1")
	}
	c.injectFault("slow a1 --bandwidth-mbit 10")
	c.injectFault("slow a1 --delay 1ms")
	startTime := time.Now()
	var calls errgroup.Group
	for _, source := range sources {
		calls.Go(func() error {
			_, err := measureEcho(source.URL, "a1", size)
			return err
		})
	}
	require.NoError(t, calls.Wait())
	// The last reply starts after all requests have arrived.
	require.GreaterOrEqual(t, time.Since(startTime), time.Duration(len(sources)+1)*transmissionTime)
}

// A call would fail if a connection were reset, lost a byte, or kept the delay, which exceeds the transport's timeout.
func TestSlowAndHealKeepConnectionsAndLeaveNoneInProxy(t *testing.T) {
	c := startTestCluster(t, Options{Directory: t.TempDir()})
	nodes := c.readFile().Nodes
	http.DefaultClient.CloseIdleConnections()
	descriptorCount := countDescriptors(t)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var calls errgroup.Group
	for sourceIndex, target := range []string{"a2", "a1", "a1"} {
		c.requireEcho(sourceIndex, target)
		calls.Go(func() (err error) {
			for size := 1; err == nil && ctx.Err() == nil; size = size * 7 % 1_000_003 {
				_, err = measureEcho(nodes[sourceIndex].URL, target, size)
			}
			return err
		})
	}
	for range 5 {
		for _, fault := range []string{"slow a1 --delay 1ms", "slow a2 --bandwidth-mbit 100", "heal", "slow a1 --delay 1m", "heal"} {
			c.injectFault(fault)
			time.Sleep(pollInterval)
		}
	}
	cancel()
	require.NoError(t, calls.Wait())
	require.Eventually(t, func() bool {
		http.DefaultClient.CloseIdleConnections()
		return countDescriptors(t) <= descriptorCount
	}, testTimeout, pollInterval)
	c.requireEcho(0, "a2")
}

func TestClientThatConnectsToPausedSlowNodeIsServedAfterHeal(t *testing.T) {
	c := startTestCluster(t, Options{Directory: t.TempDir()})
	c.injectFault("slow a1")
	c.injectFault("pause a1")
	connection, err := net.Dial("tcp", strings.TrimPrefix(c.readFile().Nodes[0].URL, "http://"))
	require.NoError(t, err)
	defer connection.Close()
	c.injectFault("heal")
	c.injectFault("resume a1")
	c.requireEcho(0, "a1")
	require.NoError(t, connection.SetDeadline(time.Now().Add(testTimeout)))
	_, err = io.WriteString(connection, "GET /readyz HTTP/1.0\r\n\r\n")
	require.NoError(t, err)
	response, err := io.ReadAll(connection)
	require.NoError(t, err)
	require.Contains(t, string(response), "200 OK")
}

func TestSlowNodeIsRefusedAfterKillAndSlowAfterStart(t *testing.T) {
	c := startTestCluster(t, Options{Directory: t.TempDir()})
	c.requireEcho(0, "a2")
	c.injectFault("slow a2")
	c.injectFault("kill a2")
	_, err := net.Dial("tcp", strings.TrimPrefix(c.readFile().Nodes[1].URL, "http://"))
	require.ErrorIs(t, err, syscall.ECONNREFUSED)
	c.waitForPing("a2", "connection refused")
	c.injectFault("start a2")
	require.Eventually(t, func() bool {
		duration, err := measureEcho(c.readFile().Nodes[0].URL, "a2", 1)
		return err == nil && duration >= 2*defaultSlowDelay
	}, testTimeout, pollInterval)
}

func TestCPUShareComposesWithPauseResumeAndKill(t *testing.T) {
	c := startTestCluster(t, Options{Directory: t.TempDir()})
	pid := c.readFile().Nodes[0].PID
	requireThrottling := func() {
		t.Helper()
		for _, isSuspended := range []bool{true, false, true, false} {
			waitForSuspension(t, pid, isSuspended)
		}
	}
	c.injectFault("slow a1 --cpu-share 0.5")
	requireThrottling()
	c.injectFault("pause a1")
	requireSteadySuspension(t, pid, true)
	c.injectFault("resume a1")
	requireThrottling()

	c.injectFault("kill a1")
	require.Empty(t, getProcessState(pid))
	c.injectFault("start a1")
	pid = c.readFile().Nodes[0].PID
	requireThrottling()

	c.requireEcho(0, "a2")
	c.injectFault("pause a1")
	c.injectFault("slow a1 --delay 1ms")
	c.injectFault("heal")
	requireSteadySuspension(t, pid, true)
	c.injectFault("resume a1")
	requireSteadySuspension(t, pid, false)
}
