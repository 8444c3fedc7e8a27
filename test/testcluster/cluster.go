// Package testcluster runs a cluster of real processes for a test. A package that uses it declares
//
//	func TestMain(m *testing.M) { testcluster.Main(m) }
package testcluster

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/cli/clusterclient"
	"serafin.example/store/internal/cli/clusterfile"
	"serafin.example/store/internal/dev/devcluster"
)

const (
	// Timeout bounds every wait. It only turns a hang into a failure.
	Timeout = 2 * time.Minute
	// Tenant is the tenant of NewClient.
	Tenant = "demo"

	pollInterval  = 50 * time.Millisecond
	statusTimeout = 5 * time.Second
	logTailLength = 40
	// logDirectoryVariable names a directory that receives the complete logs of each failed test.
	logDirectoryVariable = "SERAFIN_TEST_LOG_DIR"
)

// Options configures a cluster. Start sets Directory and Executable if they are empty. The zero value has 3 nodes per site and no delay.
type Options = devcluster.Options

// Cluster is a running cluster. Its methods fail the test on an error, so only the test's goroutine may call them.
type Cluster struct {
	// Directory holds cluster.json, config/, data/ and logs/.
	Directory string
	// File is cluster.json as of the start. URLs and tokens do not change.
	File *clusterfile.File

	t          testing.TB
	operator   *client.Client
	readFile   func() (*clusterfile.File, error)
	applyFault func(arguments ...string) error
}

// Start waits for a free slot and returns a cluster that is in sync and can hand a site off.
// It is stopped and deleted when the test ends.
func Start(t testing.TB, options Options) *Cluster {
	t.Helper()
	if options.Executable == "" {
		options.Executable = GetExecutable(t)
	}
	ReserveSlots(t, 1)
	if options.Directory == "" {
		options.Directory = t.TempDir()
	}
	c := &Cluster{Directory: options.Directory, t: t}
	c.readFile = func() (*clusterfile.File, error) {
		return clusterfile.Read(filepath.Join(c.Directory, clusterfile.Name))
	}
	c.applyFault = func(arguments ...string) error { return devcluster.ApplyFault(t.Context(), c.Directory, arguments...) }
	t.Cleanup(c.reportLogs)

	ctx, cancel := context.WithTimeout(t.Context(), Timeout)
	defer cancel()
	running, err := devcluster.Start(ctx, options)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, running.Stop()) })
	c.File, err = clusterfile.Read(running.GetFilePath())
	require.NoError(t, err)
	c.operator = c.NewClient().WithToken(c.File.OperatorToken)
	c.WaitUntilWitnessGrants()
	return c
}

// NewClient returns a retrying client of Tenant that knows every node.
func (c *Cluster) NewClient() *client.Client {
	c.t.Helper()
	options, err := clusterclient.NewOptions(c.File)
	require.NoError(c.t, err)
	options.Token = c.File.Tokens[Tenant]
	created, err := client.New(options)
	require.NoError(c.t, err)
	c.t.Cleanup(created.CloseIdleConnections)
	return created
}

// NewSiteClient returns a retrying client of Tenant that uses only the nodes of site.
func (c *Cluster) NewSiteClient(site string) *client.Client {
	c.t.Helper()
	restricted, err := c.NewClient().RestrictToSite(site)
	require.NoError(c.t, err)
	return restricted
}

// GetOperator returns a client with the operator's token.
func (c *Cluster) GetOperator() *client.Client { return c.operator }

// GetNode returns the current entry of cluster.json for a node such as "a1".
func (c *Cluster) GetNode(name string) clusterfile.Node {
	c.t.Helper()
	file, err := c.readFile()
	require.NoError(c.t, err)
	for _, node := range file.Nodes {
		if node.Name == name {
			return node
		}
	}
	c.t.Fatalf("the cluster has no node %q", name)
	return clusterfile.Node{}
}

// ApplyFaults applies arguments of `serafin fault` in order, such as "kill a1" or "cut a b --one-way".
func (c *Cluster) ApplyFaults(faults ...string) {
	c.t.Helper()
	for _, fault := range faults {
		require.NoError(c.t, c.applyFault(strings.Fields(fault)...), fault)
	}
}

// WaitUntil polls check until it returns nil, and returns the time that this took.
func (c *Cluster) WaitUntil(description string, check func() error) time.Duration {
	c.t.Helper()
	for start := time.Now(); ; time.Sleep(pollInterval) {
		err := check()
		if err == nil {
			return time.Since(start)
		}
		if time.Since(start) > Timeout {
			c.t.Fatalf("timeout after %s while waiting until %s: %v", Timeout, description, err)
		}
	}
}

// reportLogs prints the end of each process's log if the test has failed.
func (c *Cluster) reportLogs() {
	if !c.t.Failed() {
		return
	}
	logDirectory := filepath.Join(c.Directory, "logs")
	if destination := os.Getenv(logDirectoryVariable); destination != "" {
		destination = filepath.Join(destination, c.t.Name()+time.Now().Format("-150405"))
		c.t.Logf("copy the logs to %s: error %v", destination, os.CopyFS(destination, os.DirFS(logDirectory)))
	}
	paths, _ := filepath.Glob(filepath.Join(logDirectory, "*.log")) // Fails only for a malformed pattern.
	for _, path := range paths {
		content, err := os.ReadFile(path)
		if err != nil {
			c.t.Log(err)
			continue
		}
		lines := strings.Split(strings.TrimSpace(string(content)), "\n")
		c.t.Logf("end of %s:\n%s", filepath.Base(path), strings.Join(lines[max(0, len(lines)-logTailLength):], "\n"))
	}
}
