package contract_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/test/testcluster"
)

const (
	pollInterval  = 50 * time.Millisecond
	logTailLength = 2000
)

// process is a node or the witness in cluster.json.
type process struct {
	Name          string `json:"name"`
	Site          string `json:"site"`
	URL           string `json:"url"`
	PID           int    `json:"pid"`
	DataDirectory string `json:"data_dir"`
}

type clusterFile struct {
	Tokens  map[string]string `json:"tokens"`
	Witness process           `json:"witness"`
	Nodes   []process         `json:"nodes"`
}

// cluster is a running `serafin dev`.
type cluster struct {
	directory string
	// file is cluster.json as of the start.
	file clusterFile
	// stop sends SIGTERM and returns the result of the process.
	stop func() error
}

func startCluster(t *testing.T, directory string, flags ...string) *cluster {
	t.Helper()
	command := exec.Command(testcluster.GetExecutable(t), append([]string{"dev", "--dir", directory}, flags...)...)
	testcluster.ReserveSlots(t, 1)
	command.Stderr = os.Stderr
	// A test binary that panics or times out must not leave the cluster running.
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM}
	require.NoError(t, command.Start())
	exitResult := make(chan error, 1)
	go func() { exitResult <- command.Wait() }()
	c := &cluster{directory: directory, stop: sync.OnceValue(func() error {
		_ = command.Process.Signal(syscall.SIGTERM) // Fails only if the process has exited.
		return <-exitResult
	})}
	t.Cleanup(func() {
		if t.Failed() {
			c.printLogs(t)
		}
		require.NoError(t, c.stop())
	})
	waitUntil(t, "cluster.json exists", func() bool {
		require.Empty(t, exitResult, "serafin dev has exited")
		_, err := os.Stat(filepath.Join(directory, "cluster.json"))
		return err == nil
	})
	c.file = c.readFile(t)
	return c
}

func (c *cluster) printLogs(t *testing.T) {
	paths, _ := filepath.Glob(filepath.Join(c.directory, "logs", "*.log")) // Fails only for a malformed pattern.
	for _, path := range paths {
		if content, err := os.ReadFile(path); err == nil {
			t.Logf("end of %s:\n%s", filepath.Base(path), content[max(0, len(content)-logTailLength):])
		}
	}
}

func (c *cluster) readFile(t *testing.T) (file clusterFile) {
	t.Helper()
	content, err := os.ReadFile(filepath.Join(c.directory, "cluster.json"))
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(content, &file))
	return file
}

// getProcess returns the current entry of a node or of "witness".
func (c *cluster) getProcess(t *testing.T, name string) process {
	t.Helper()
	file := c.readFile(t)
	for _, node := range file.Nodes {
		if node.Name == name {
			return node
		}
	}
	require.Equal(t, "witness", name)
	return file.Witness
}

// getEndpoints returns every node, with the token of the tenant "demo".
func (c *cluster) getEndpoints() (endpoints []endpoint) {
	for _, node := range c.file.Nodes {
		endpoints = append(endpoints, endpoint{process: node, token: c.file.Tokens["demo"]})
	}
	return endpoints
}

func (c *cluster) getEndpoint(name string) endpoint {
	for _, node := range c.getEndpoints() {
		if node.Name == name {
			return node
		}
	}
	panic("the cluster has no node " + name)
}

func (c *cluster) withOtherTenant(node endpoint) endpoint {
	node.token = c.file.Tokens["other"]
	return node
}

// runAtHomeAndAway runs test with a node that creates envelopes and a second node that uses them, which
// is once at the creator's site and once at the other site.
func (c *cluster) runAtHomeAndAway(t *testing.T, test func(t *testing.T, creator, node endpoint)) {
	t.Run("home", func(t *testing.T) { test(t, c.getEndpoint("a1"), c.getEndpoint("a2")) })
	t.Run("away", func(t *testing.T) { test(t, c.getEndpoint("b3"), c.getEndpoint("a3")) })
}

func (c *cluster) runFault(t *testing.T, fault string) ([]byte, error) {
	arguments := append([]string{"fault", "--dir", c.directory}, strings.Fields(fault)...)
	return exec.Command(testcluster.GetExecutable(t), arguments...).CombinedOutput()
}

func (c *cluster) applyFaults(t *testing.T, faults ...string) {
	t.Helper()
	for _, fault := range faults {
		output, err := c.runFault(t, fault)
		require.NoError(t, err, "%s: %s", fault, output)
	}
}

// waitForStatus waits until the status of node has the expected members.
func (c *cluster) waitForStatus(t *testing.T, name string, expected object) {
	t.Helper()
	waitUntil(t, fmt.Sprintf("the status of %s has %v", name, expected), func() bool {
		answer, err := c.getEndpoint(name).trySend(request{method: http.MethodGet, path: "/v1/status"})
		var status object
		if err != nil || answer.status != http.StatusOK || json.Unmarshal(answer.body, &status) != nil {
			return false
		}
		for member, value := range expected {
			if fmt.Sprint(status[member]) != fmt.Sprint(value) {
				return false
			}
		}
		return true
	})
}

func (c *cluster) waitUntilHealthy(t *testing.T) {
	t.Helper()
	for _, node := range c.file.Nodes {
		c.waitForStatus(t, node.Name, object{
			"state": "in_sync", "nodes_up": len(c.file.Nodes) / 2, "under_replicated": 0, "witness_reachable": true,
			"records_owed": 0, "files_owed": 0, "bytes_owed": 0,
		})
	}
}

func waitUntil(t *testing.T, description string, isDone func() bool) {
	t.Helper()
	for start := time.Now(); !isDone(); time.Sleep(pollInterval) {
		require.Less(t, time.Since(start), testcluster.Timeout, "timeout while waiting until %s", description)
	}
}

// readProcessStatus returns the first word of a field of /proc/PID/status, or "" if the process is gone.
func readProcessStatus(pid int, field string) string {
	content, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	if _, rest, isFound := strings.Cut(string(content), "\n"+field+":"); isFound {
		return strings.Fields(rest)[0]
	}
	return ""
}

func isRunning(pid int) bool {
	state := readProcessStatus(pid, "State")
	return state != "" && state != "Z"
}
