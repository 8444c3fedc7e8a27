// Package membership adds, removes and replaces the nodes of process clusters, under the workload of
// `serafin check` and with its audit.
package membership

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/cli/clusterfile"
	"serafin.example/store/internal/cluster/membership/nodeapi"
	"serafin.example/store/internal/dev/history"
	"serafin.example/store/internal/dev/history/injector"
	"serafin.example/store/internal/dev/history/trial"
	"serafin.example/store/internal/dev/history/workload"
	"serafin.example/store/test/testcluster"
)

const (
	tasksPerSecond = 30
	// progressCount is the number of acknowledged actions that shows that a site is signing.
	progressCount = 10
	replaceAfter  = 5 * time.Second
)

func TestMain(m *testing.M) { testcluster.Main(m) }

// scenario is a cluster under recorded load, which reaches each site through a load balancer.
type scenario struct {
	*testcluster.Cluster
	t        *testing.T
	recorder *history.Recorder
	injector *injector.Injector
	// stopLoad waits for the requests in flight.
	stopLoad func()
}

func startScenario(t *testing.T, nodesPerSite int, replaceAfter time.Duration) *scenario {
	options := trial.NewClusterOptions()
	options.NodesPerSite, options.ReplaceAfter = nodesPerSite, replaceAfter
	s := &scenario{Cluster: testcluster.Start(t, options), t: t}
	balanced := *s.File
	balanced.Nodes = nil
	for _, site := range history.Sites {
		balanced.Nodes = append(balanced.Nodes, clusterfile.Node{Name: "balancer-" + site, Site: site, URL: startLoadBalancer(t, s.Directory, site)})
	}
	var err error
	s.recorder, err = history.NewRecorder(t.Context(), &balanced, options.FileGracePeriod)
	require.NoError(t, err)
	t.Cleanup(s.recorder.Close)
	s.injector = injector.New(s.Directory, s.recorder)
	ctx, cancel := context.WithCancel(t.Context())
	var load sync.WaitGroup
	load.Go(func() { workload.Run(ctx, s.recorder, workload.Options{Rate: tasksPerSecond, Seed: 1}) })
	s.stopLoad = func() {
		cancel()
		load.Wait()
	}
	t.Cleanup(s.stopLoad)
	s.waitForActions(client.TwoSite, history.Sites...)
	return s
}

// runNodeCommand runs `serafin node` with --json, and decodes the last line of its output into result.
func runNodeCommand(t *testing.T, directory string, result any, arguments ...string) error {
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.Timeout)
	defer cancel()
	command := exec.CommandContext(ctx, testcluster.GetExecutable(t), append([]string{"node", arguments[0], "--json", "--dir", directory}, arguments[1:]...)...)
	var diagnostics bytes.Buffer
	command.Stderr = &diagnostics
	output, err := command.Output()
	lastLine := output[bytes.LastIndexByte(bytes.TrimSpace(output), '\n')+1:]
	if result != nil && len(lastLine) > 0 {
		if err := json.Unmarshal(lastLine, result); err != nil {
			return err
		}
	}
	if err != nil {
		return fmt.Errorf("node %s: %w: %s%s", arguments, err, &diagnostics, lastLine)
	}
	return nil
}

func (s *scenario) addNode(site, expectedName string) {
	s.t.Helper()
	var added struct{ Node string }
	require.NoError(s.t, runNodeCommand(s.t, s.Directory, &added, "add", site))
	require.Equal(s.t, expectedName, added.Node)
}

// startDecommission returns a function that waits until all of nodes are removed.
func (s *scenario) startDecommission(nodes ...string) (wait func()) {
	results := make(chan error, len(nodes))
	for _, node := range nodes {
		go func() { results <- runNodeCommand(s.t, s.Directory, nil, "decommission", node) }()
	}
	return func() {
		s.t.Helper()
		for range nodes {
			require.NoError(s.t, <-results)
		}
	}
}

func (s *scenario) checkStop(node string) (verdict nodeapi.StopVerdict, err error) {
	err = runNodeCommand(s.t, s.Directory, &verdict, "safe-to-stop", node)
	return verdict, err
}

func (s *scenario) waitUntilSafeToStop(node string) {
	s.t.Helper()
	s.WaitUntil(node+" is safe to stop", func() error {
		_, err := s.checkStop(node)
		return err
	})
}

func (s *scenario) readClusterFile() *clusterfile.File {
	s.t.Helper()
	file, err := clusterfile.Read(filepath.Join(s.Directory, clusterfile.Name))
	require.NoError(s.t, err)
	return file
}

// waitForNodes polls the nodes of site until isExpected accepts them.
func (s *scenario) waitForNodes(site, description string, isExpected func(*nodeapi.SiteNodes) bool) (nodes *nodeapi.SiteNodes) {
	s.t.Helper()
	duration := s.WaitUntil("site "+site+" "+description, func() error {
		nodes = new(nodeapi.SiteNodes)
		if err := runNodeCommand(s.t, s.Directory, nodes, "list", site); err != nil || isExpected(nodes) {
			return err
		}
		return fmt.Errorf("the nodes are %+v", *nodes)
	})
	s.t.Logf("site %s %s after %s", site, description, duration.Round(time.Millisecond))
	return nodes
}

// isBalanced reports that nothing moves, and that the nodes that are up share all file replicas equally.
func isBalanced(site *nodeapi.SiteNodes) bool {
	const replicaCount = 3 * 1024
	upCount := 0
	for _, node := range site.Nodes {
		if node.IsUp {
			upCount++
		}
	}
	for _, node := range site.Nodes {
		if node.IsUp && (node.FileReplicaCount < replicaCount/upCount || node.ShardCount == 0) || !node.IsUp && node.FileGroupCount+node.ShardCount > 0 {
			return false
		}
	}
	return site.MovingShards+site.MovingFileGroups == 0
}

func (s *scenario) waitForStatus(site, description string, isExpected func(client.SiteStatus) bool) {
	s.t.Helper()
	ctx, cancel := context.WithTimeout(s.t.Context(), testcluster.Timeout)
	defer cancel()
	require.NoError(s.t, s.recorder.WaitForStatus(ctx, site, isExpected), "site %s %s", site, description)
}

func (s *scenario) injectFaults(commands ...string) {
	s.t.Helper()
	require.NoError(s.t, s.injector.ApplyCommands(s.t.Context(), commands...))
}

// waitForActions waits until each of sites has acknowledged further actions with durability.
func (s *scenario) waitForActions(durability client.Durability, sites ...string) {
	s.t.Helper()
	startTime := s.recorder.GetTime()
	for _, site := range sites {
		s.WaitUntil(fmt.Sprintf("site %s acknowledges %s actions", site, durability), func() error {
			count := 0
			for _, operation := range s.recorder.GetHistory().Operations {
				if operation.Start > startTime && operation.Kind == history.Action && operation.Site == site && operation.Durability == durability {
					count++
				}
			}
			if count < progressCount {
				return fmt.Errorf("%d of %d", count, progressCount)
			}
			return nil
		})
	}
}

// requireNoFailedRequest accepts only the refusals of reads that ask for a version which does not exist yet.
func (s *scenario) requireNoFailedRequest() {
	s.t.Helper()
	var failures []string
	var longestWait time.Duration
	for _, operation := range s.recorder.GetHistory().Operations {
		if operation.IsRetryable() && operation.MinVersion == 0 {
			failures = append(failures, operation.String())
		} else if operation.IsSuccess() {
			longestWait = max(longestWait, operation.Silence)
		}
	}
	s.t.Logf("the longest wait was %s", longestWait.Round(time.Millisecond))
	require.Empty(s.t, failures)
}

// finishScenario requires that both sites sign and converge, and that the history has no violation.
func (s *scenario) finishScenario() {
	s.t.Helper()
	s.waitForActions(client.TwoSite, history.Sites...)
	s.stopLoad()
	trial.AuditTogether(s.t.Context(), s.recorder, testcluster.Timeout)
	s.requireNoViolations()
}

// auditSiteAlone kills the other site, so that every answer must come from the disks of site.
func (s *scenario) auditSiteAlone(site string) {
	s.t.Helper()
	s.injectFaults("kill " + history.GetPeerSite(site))
	workload.Audit(s.t.Context(), s.recorder, testcluster.Timeout, site)
	s.requireNoViolations()
}

func (s *scenario) requireNoViolations() {
	s.t.Helper()
	verdict := trial.CheckHistory(s.recorder.GetHistory(), false)
	var report strings.Builder
	verdict.PrintReport(&report)
	s.t.Log(report.String())
	require.Zero(s.t, len(verdict.Violations))
}
