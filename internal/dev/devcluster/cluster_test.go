package devcluster

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"serafin.example/store/internal/cli/clusterfile"
	"serafin.example/store/internal/cluster/config"
	"serafin.example/store/internal/dev/devcluster/linkproxy"
)

const (
	// testTimeout only turns a hang into a failure.
	testTimeout  = 60 * time.Second
	pollInterval = 10 * time.Millisecond
	pingSuccess  = "<nil>"
	pingSilence  = "context deadline exceeded"
)

type testCluster struct {
	*Cluster
	t *testing.T
}

func startTestCluster(t *testing.T, options Options) testCluster {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	cluster, err := Start(ctx, options)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cluster.Stop()) })
	return testCluster{cluster, t}
}

func (c testCluster) readFile() *clusterfile.File {
	file, err := clusterfile.Read(c.GetFilePath())
	require.NoError(c.t, err)
	return file
}

func (c testCluster) injectFault(arguments string) {
	c.t.Helper()
	require.NoError(c.t, ApplyFault(c.t.Context(), c.options.Directory, strings.Fields(arguments)...))
}

// pingFromA1 returns the error of a call from a1 to target, as text.
func (c testCluster) pingFromA1(target string) string {
	response, err := http.Get(c.readFile().Nodes[0].URL + "/ping/" + target)
	require.NoError(c.t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(c.t, err)
	return string(body)
}

func (c testCluster) waitForPing(target, expected string) {
	c.t.Helper()
	require.Eventually(c.t, func() bool { return strings.Contains(c.pingFromA1(target), expected) }, testTimeout, pollInterval)
}

// getProcessState returns the state letter from /proc, or "" for a process that has exited.
func getProcessState(pid int) string {
	stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	if err != nil {
		return ""
	}
	return strings.TrimPrefix(strings.Fields(string(stat))[2], "Z")
}

func requireAllExited(t *testing.T, file *clusterfile.File) {
	t.Helper()
	require.Empty(t, getProcessState(file.Witness.PID))
	for _, node := range file.Nodes {
		require.Empty(t, getProcessState(node.PID), node.Name)
	}
}

func writeMarker(t *testing.T, directory, node, name string) string {
	path := filepath.Join(directory, "data", node, name)
	require.NoError(t, os.MkdirAll(filepath.Dir(path), directoryMode))
	require.NoError(t, os.WriteFile(path, nil, fileMode))
	return path
}

func getNice(t *testing.T, threadID int) int {
	attributes, err := unix.SchedGetAttr(threadID, 0)
	require.NoError(t, err)
	return int(attributes.Nice)
}

// A supervisor that starts with a nice value other than 0 lowers its children, as one without the privilege does.
func TestChildrenRunAtLowerPriorityThanProxy(t *testing.T) {
	const maxNice = 19
	for _, increment := range []string{"0", "1"} {
		t.Run("nice "+increment, func(t *testing.T) {
			directory := t.TempDir()
			supervisor := exec.CommandContext(t.Context(), "nice", "-n", increment, os.Args[0], "supervisor", directory)
			require.NoError(t, supervisor.Start())
			t.Cleanup(func() { _ = supervisor.Wait() })
			var file *clusterfile.File
			require.Eventually(t, func() bool {
				var err error
				file, err = clusterfile.Read(filepath.Join(directory, clusterfile.Name))
				return err == nil
			}, testTimeout, pollInterval)
			threads, err := os.ReadDir(fmt.Sprintf("/proc/%d/task", supervisor.Process.Pid))
			require.NoError(t, err)
			proxyNice := maxNice
			for _, thread := range threads {
				threadID, err := strconv.Atoi(thread.Name())
				require.NoError(t, err)
				proxyNice = min(proxyNice, getNice(t, threadID))
			}
			for _, pid := range []int{file.Nodes[0].PID, file.Witness.PID} {
				require.Equal(t, min(proxyNice+linkproxy.NiceDifference, maxNice), getNice(t, pid))
			}
		})
	}
}

func TestRestartKeepsTokensPortsAndData(t *testing.T) {
	// The path is longer than a Unix socket address.
	directory := filepath.Join(t.TempDir(), strings.Repeat("d", 120))
	first := startTestCluster(t, Options{Directory: directory, NodesPerSite: 4})
	before := first.readFile()
	require.Len(t, before.Nodes, 8)
	require.Equal(t, "b1", before.Nodes[4].Name)
	require.NotEqual(t, before.Tokens["demo"], before.Tokens["other"])
	dataPath := writeMarker(t, directory, "a1", "data")
	first.injectFault("pause b")
	require.NoError(t, first.Stop())
	requireAllExited(t, before)
	require.NoFileExists(t, first.GetFilePath())
	require.ErrorContains(t, ApplyFault(t.Context(), directory, "heal"), "no local cluster is ready")

	_, err := Start(t.Context(), Options{Directory: directory, NodesPerSite: 3})
	require.ErrorContains(t, err, "--nodes-per-site is 3")
	_, err = Start(t.Context(), Options{Directory: directory, ShardCount: 5})
	require.ErrorContains(t, err, "--shards is 5")

	second := startTestCluster(t, Options{Directory: directory})
	after := second.readFile()
	require.Equal(t, before.Tokens, after.Tokens)
	require.Equal(t, before.OperatorToken, after.OperatorToken)
	require.FileExists(t, dataPath)
	second.waitForPing("b4", pingSuccess)
	// Another program may take a port between the two runs, but hardly all of them.
	require.True(t, before.Nodes[0].URL == after.Nodes[0].URL || before.Nodes[1].URL == after.Nodes[1].URL)
}

func TestKillIsSilentAcrossProxyAndRefusedInSite(t *testing.T) {
	c := startTestCluster(t, Options{Directory: t.TempDir()})
	before := c.readFile()
	c.waitForPing("b1", pingSuccess)
	c.injectFault("kill b")
	c.injectFault("kill a2")
	for _, index := range []int{1, 3, 4, 5} {
		require.Empty(t, getProcessState(before.Nodes[index].PID))
		require.Zero(t, c.readFile().Nodes[index].PID)
	}
	require.Contains(t, c.pingFromA1("b1"), pingSilence)
	require.Contains(t, c.pingFromA1("b2"), pingSilence)
	c.waitForPing("a2", "connection refused")
	c.injectFault("start b")
	c.injectFault("start a")
	require.Equal(t, before.Nodes[0], c.readFile().Nodes[0])
	require.NotZero(t, c.readFile().Nodes[3].PID)
	c.waitForPing("b1", pingSuccess)
	c.waitForPing("a2", pingSuccess)
}

func TestNetworkFaultsEndWithHeal(t *testing.T) {
	c := startTestCluster(t, Options{Directory: t.TempDir(), RTT: 2 * time.Millisecond})
	for fault, target := range map[string]string{"cut a b": "b1", "cut witness a --one-way": "witness", "hold bulk": "b2"} {
		c.waitForPing(target, pingSuccess)
		c.injectFault(fault)
		require.Contains(t, c.pingFromA1(target), pingSilence, fault)
		c.waitForPing("a2", pingSuccess)
		c.injectFault("heal")
		c.waitForPing(target, pingSuccess)
	}
}

func TestPauseResumeWipeAndUnexpectedExit(t *testing.T) {
	directory := t.TempDir()
	c := startTestCluster(t, Options{Directory: directory})
	before := c.readFile()
	c.injectFault("pause witness")
	c.injectFault("pause witness")
	require.Equal(t, "T", getProcessState(before.Witness.PID))
	c.injectFault("resume witness")
	c.waitForPing("witness", pingSuccess)

	writeMarker(t, directory, "b1", "data")
	c.injectFault("pause b1")
	c.injectFault("wipe b1")
	entries, err := os.ReadDir(before.Nodes[3].DataDirectory)
	require.NoError(t, err)
	require.Empty(t, entries)
	require.Zero(t, c.readFile().Nodes[3].PID)

	require.NoError(t, syscall.Kill(before.Nodes[4].PID, syscall.SIGKILL))
	require.Eventually(t, func() bool { return c.readFile().Nodes[4].PID == 0 }, testTimeout, pollInterval)
	require.Contains(t, c.pingFromA1("b2"), pingSilence)
	c.injectFault("start b")
	c.waitForPing("b1", pingSuccess)
	c.waitForPing("b2", pingSuccess)
}

func TestInvalidFaultsAreRejected(t *testing.T) {
	c := startTestCluster(t, Options{Directory: t.TempDir()})
	for arguments, expected := range map[string]string{
		"": "is not one of", "restart a": "is not one of", "kill": "is not one of", "kill a --one-way": "is not one of",
		"heal a": "is not one of", "hold record": "is not one of", "kill a4": `target "a4"`, "cut a a": "two different", "cut a4 b": `"a4"`,
		"cut a1 a": "both in a", "cut a1 a2": "both in a", "cut a1 b --delay=1s": "is not one of", "slow": "needs one node", "slow a1 a2": "needs one node",
		"slow a": `not "a"`, "slow a4": `not "a4"`, "slow a1 --one-way": "unknown flag: --one-way", "slow a1 --delay 50": `"50" for "--delay"`,
		"slow a1 --delay -1s": "--delay -1s is not", "slow a1 --bandwidth-mbit -1": "--bandwidth-mbit -1 is not",
		"slow a1 --cpu-share 0": "--cpu-share 0 is not", "slow a1 --cpu-share 20": "--cpu-share 20 is not", "slow a1 --cpu-share NaN": "--cpu-share NaN is not",
	} {
		require.ErrorContains(t, ApplyFault(t.Context(), c.options.Directory, strings.Fields(arguments)...), expected, arguments)
	}
}

func TestDirectoryHasOneSupervisor(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, Options{Directory: t.TempDir()})
	_, err := Start(t.Context(), Options{Directory: c.options.Directory})
	require.ErrorContains(t, err, "another local cluster is running")
	c.waitForPing("b1", pingSuccess)
}

func TestStopKillsChildThatIgnoresSIGTERM(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	writeMarker(t, directory, "a3", ignoreSIGTERMMarker)
	c := startTestCluster(t, Options{Directory: directory})
	file := c.readFile()
	require.NoError(t, c.Stop())
	requireAllExited(t, file)
}

func TestExitDuringStartupReportsLog(t *testing.T) {
	directory := t.TempDir()
	writeMarker(t, directory, "b2", crashMarker)
	_, err := Start(t.Context(), Options{Directory: directory})
	require.ErrorContains(t, err, "b2 (exit status 1)")
	require.ErrorContains(t, err, "found the marker file")
}

func TestClusterFileIsAbsentUntilInSync(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, clusterfile.Name)
	require.NoError(t, os.WriteFile(path, []byte("stale"), fileMode))
	writeMarker(t, directory, "b1", catchUpMarker)
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	_, err := Start(ctx, Options{Directory: directory})
	require.ErrorIs(t, err, context.DeadlineExceeded)
	require.NoFileExists(t, path)
}

func TestResumedClusterThatStallsAcceptsCommands(t *testing.T) {
	t.Parallel()
	options := Options{Directory: t.TempDir()}
	require.NoError(t, startTestCluster(t, options).Stop())
	writeMarker(t, options.Directory, "b1", catchUpMarker)
	c := startTestCluster(t, options)
	require.ErrorContains(t, c.GetStallReason(), "catching_up")
	c.injectFault("stop a1")
	require.Zero(t, c.readFile().Nodes[0].PID)
}

func TestChildrenDieWithSupervisor(t *testing.T) {
	directory := t.TempDir()
	supervisor := exec.CommandContext(t.Context(), os.Args[0], "supervisor", directory)
	require.NoError(t, supervisor.Start())
	var file *clusterfile.File
	require.Eventually(t, func() bool {
		file, _ = clusterfile.Read(filepath.Join(directory, clusterfile.Name))
		return file != nil
	}, testTimeout, pollInterval)
	require.NoError(t, ApplyFault(t.Context(), directory, "pause", "a1"))
	require.NoError(t, supervisor.Process.Kill())
	require.Error(t, supervisor.Wait())
	startTestCluster(t, Options{Directory: directory}).injectFault("heal")
	requireAllExited(t, file)
}

func TestBasePortNumbersAPIPorts(t *testing.T) {
	var ports portReservations
	defer ports.releasePorts()
	options := Options{NodesPerSite: 3}
	// The range is below the ephemeral ports. Parts of it may be in use.
	for options.BasePort = 21000; options.BasePort < 22000; options.BasePort += 10 {
		machines, err := reserveMachines(&options, &config.Cluster{}, &ports)
		if err != nil {
			continue
		}
		for index, machine := range machines[:6] {
			require.Equal(t, options.BasePort+1+index, machine.APIPort)
		}
		_, err = reserveMachines(&options, &config.Cluster{}, &ports)
		require.ErrorContains(t, err, "choose another --base-port")
		return
	}
	t.Fatal("no 6 consecutive ports are free")
}

func TestReservedPortRefusesConnectionsAndAllowsListener(t *testing.T) {
	var ports portReservations
	defer ports.releasePorts()
	port, err := ports.reservePort(0)
	require.NoError(t, err)
	address := fmt.Sprintf("127.0.0.1:%d", port)
	_, err = net.Dial("tcp", address)
	require.ErrorIs(t, err, syscall.ECONNREFUSED)
	listener, err := net.Listen("tcp", address)
	require.NoError(t, err)
	require.NoError(t, listener.Close())
}

func TestDefaultShardCount(t *testing.T) {
	for nodeCount, expected := range map[int]int{3: 12, 6: 12, 23: 134, 40: 256, 100: 256} {
		require.Equal(t, expected, getDefaultShardCount(nodeCount), nodeCount)
	}
}

func TestInvalidOptionsAreRejected(t *testing.T) {
	for expected, options := range map[string]Options{
		"--nodes-per-site 2": {NodesPerSite: 2}, "--base-port 65530": {BasePort: 65530}, "--rtt -1s": {RTT: -time.Second},
		"--wan-bandwidth-mbit -1": {WANBandwidthMbit: -1}, "shard count -1": {ShardCount: -1}, "GC interval -1s": {GCInterval: -time.Second},
	} {
		options.Directory = t.TempDir()
		_, err := Start(t.Context(), options)
		require.ErrorContains(t, err, expected)
	}
}
