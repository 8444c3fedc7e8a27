package operator_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/cli/clusterfile"
	"serafin.example/store/internal/server/diagnostics"
	"serafin.example/store/test/testcluster"
)

const maxLogTailSize = 16 << 10

// hostCluster runs processes on several loopback hosts, which a local cluster cannot.
type hostCluster struct {
	t                            *testing.T
	directory, operatorDirectory string
	file                         *clusterfile.File
	processes                    map[string]*exec.Cmd
}

// newHostCluster initializes a cluster in which node i of site a is on host number siteAHosts[i-1].
func newHostCluster(t *testing.T, executable string, siteAHosts ...int) *hostCluster {
	// The kernel sends Pdeathsig when the forking thread exits. Unlocked, this thread could end with a process of
	// another test's local cluster. It stays locked until the test's goroutine ends, after its cleanup.
	runtime.LockOSThread()
	// No other test listens in this subnet, so the ports need no reservation.
	subnet := fmt.Sprintf("127.%d.%d", 1+rand.IntN(250), rand.IntN(250))
	var machines strings.Builder
	for index, host := range siteAHosts {
		fmt.Fprintf(&machines, "a %s.%d api-port=%d peer-port=%d\n", subnet, host, 7310+index, 7410+index)
	}
	fmt.Fprintf(&machines, "b %s.101\nb %[1]s.102\nb %[1]s.103\nwitness %[1]s.104\n", subnet)
	machinesPath := filepath.Join(t.TempDir(), "machines")
	require.NoError(t, os.WriteFile(machinesPath, []byte(machines.String()), 0o600))
	c := &hostCluster{t: t, directory: t.TempDir(), processes: map[string]*exec.Cmd{}}
	c.operatorDirectory = filepath.Join(c.directory, "config", "operator")
	command{}.runProgram(t, executable, "init", "--machines", machinesPath, "--dir", filepath.Dir(c.operatorDirectory), "--shards", "4", "--tenant", testcluster.Tenant)
	var err error
	c.file, err = clusterfile.Read(filepath.Join(c.operatorDirectory, clusterfile.Name))
	require.NoError(t, err)
	t.Cleanup(func() {
		for name := range c.processes {
			c.stopProcess(name, syscall.SIGKILL)
			if t.Failed() {
				content, err := os.ReadFile(c.getLogPath(name))
				assert.NoError(t, err)
				t.Logf("end of the log of %s:\n%s", name, content[max(0, len(content)-maxLogTailSize):])
			}
		}
	})
	return c
}

func (c *hostCluster) getLogPath(name string) string { return filepath.Join(c.directory, name+".log") }

func (c *hostCluster) startProcess(executable, subcommand, name string) {
	process := exec.Command(executable, subcommand, "--config", filepath.Join(c.directory, "config", name), "--data-dir", filepath.Join(c.directory, name))
	process.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	logFile, err := os.OpenFile(c.getLogPath(name), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	require.NoError(c.t, err)
	defer logFile.Close()
	process.Stderr = logFile
	require.NoError(c.t, process.Start())
	c.processes[name] = process
}

func (c *hostCluster) stopProcess(name string, signal syscall.Signal) {
	require.NoError(c.t, c.processes[name].Process.Signal(signal))
	_ = c.processes[name].Wait() // It reports the signal.
	delete(c.processes, name)
}

// waitForReport polls `serafin status` at a1 until isExpected accepts its output.
func (c *hostCluster) waitForReport(description string, isExpected func(*diagnostics.Report) bool) {
	require.EventuallyWithT(c.t, func(attempt *assert.CollectT) {
		output, err := command{}.tryProgram(c.t, testcluster.GetExecutable(c.t), "status", "--url", c.file.Nodes[0].URL, "--token", c.file.OperatorToken, "--json")
		require.NoError(attempt, err)
		require.True(attempt, isExpected(decodeJSON[*diagnostics.Report](c.t, output)), output)
	}, testcluster.Timeout, 100*time.Millisecond, description)
}

func (c *hostCluster) stopNodeSafely(name string) {
	require.EventuallyWithT(c.t, func(attempt *assert.CollectT) {
		_, err := command{}.tryProgram(c.t, testcluster.GetExecutable(c.t), "node", "safe-to-stop", "--dir", c.operatorDirectory, name)
		require.NoError(attempt, err)
	}, testcluster.Timeout, 100*time.Millisecond)
	c.stopProcess(name, syscall.SIGTERM)
}

func TestUpgradeSeparatesReplicasThatShareAHost(t *testing.T) {
	t.Parallel()
	previous, current := testcluster.GetReleaseExecutable(t, "04f48ff"), testcluster.GetExecutable(t)
	testcluster.ReserveSlots(t, 2)
	// That release places each group on a1, a3 and a5, or on a2, a4 and a6.
	c := newHostCluster(t, previous, 1, 2, 1, 2, 3, 3)
	c.startProcess(previous, "witness", "witness")
	for _, node := range c.file.Nodes {
		c.startProcess(previous, "node", node.Name)
	}
	isHealthy := func(report *diagnostics.Report) bool {
		return len(report.Findings)+report.Sites[0].MovingShards+report.Sites[0].MovingFileGroups == 0
	}
	c.waitForReport("the previous release is healthy", isHealthy)
	api, err := client.New(client.Options{Sites: []client.Site{{Name: "a", URLs: c.file.GetURLs("a")}}, Token: c.file.Tokens[testcluster.Tenant], RetryTimeout: testcluster.Timeout})
	require.NoError(t, err)
	var envelopeIDs []string
	for range 20 {
		envelopeIDs = append(envelopeIDs, createEnvelope(t, api))
	}

	// The site moves no replica while a6 is down.
	c.stopNodeSafely("a6")
	c.stopProcess("a1", syscall.SIGTERM)
	c.startProcess(current, "node", "a1")
	c.waitForReport("a1 reports the shared hosts", func(report *diagnostics.Report) bool {
		return slices.Contains(listCodes(report.Findings), "shared_host")
	})
	c.startProcess(current, "node", "a6")
	for _, name := range []string{"a5", "a4", "a3", "a2"} {
		c.stopNodeSafely(name)
		c.startProcess(current, "node", name)
	}
	c.waitForReport("site a has separated the replicas", isHealthy)

	c.stopProcess("a1", syscall.SIGKILL)
	c.stopProcess("a3", syscall.SIGKILL)
	for _, id := range envelopeIDs {
		_, err := api.ApplyAction(t.Context(), id, client.ActionRequest{Type: client.StepSign, PartyID: "p1"})
		require.NoError(t, err)
		createEnvelope(t, api)
	}
}
