package recovery

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/cli/clusterfile"
	"serafin.example/store/internal/cluster/config"
	"serafin.example/store/internal/cluster/membership"
	"serafin.example/store/internal/dev/devcluster"
)

var initialNodes = []string{"a1", "a2", "a3"}

// addNodes adds one node per rack to site a, which must have three, and returns once both sites are healthy.
func (f *fixture) addNodes(racks ...string) {
	for _, rack := range racks {
		_, err := devcluster.AddNode(f.t.Context(), f.Directory, "a", "rack="+rack)
		require.NoError(f.t, err)
	}
	f.reloadClusterFile()
	f.WaitForStatus("a", "has the added nodes", func(status client.SiteStatus) bool { return status.NodesUp == len(initialNodes)+len(racks) })
	f.WaitUntilHealthy()
}

func (f *fixture) reloadClusterFile() {
	cluster, err := clusterfile.Read(filepath.Join(f.Directory, clusterfile.Name))
	require.NoError(f.t, err)
	require.NoError(f.t, f.Recorder.SetCluster(cluster))
}

// reinstallInitialNodes wipes a1 to a3, and resets their configuration directories to the output of `serafin init`.
func (f *fixture) reinstallInitialNodes() {
	f.injectFaultOnEach("wipe", initialNodes)
	for _, node := range initialNodes {
		directory := filepath.Join(f.Directory, "config", node)
		require.NoError(f.t, os.RemoveAll(filepath.Join(directory, membership.FileName)))
		f.installBootstrapMarker(node)
	}
}

func (f *fixture) installBootstrapMarker(node string) {
	require.NoError(f.t, os.WriteFile(filepath.Join(f.Directory, "config", node, config.BootstrapMarkerFileName), nil, 0o600))
}

// requireNoSecondBootstrap waits until a1 logs expectedReason for its wait.
func (f *fixture) requireNoSecondBootstrap(expectedReason string) {
	f.WaitUntil("a1 waits for admission", func() error {
		log, err := os.ReadFile(filepath.Join(f.Directory, "logs", "a1.log"))
		require.NoError(f.t, err)
		require.Equal(f.t, 1, strings.Count(string(log), "bootstrapping the site"), "number of bootstraps")
		if !strings.Contains(string(log), expectedReason) {
			return fmt.Errorf("the log lacks %q", expectedReason)
		}
		return nil
	})
}

func TestReinstalledNodesOfAGrownSiteStartNoSecondSite(t *testing.T) {
	f := startFixture(t)
	f.addNodes("r2", "r3")
	f.waitUntilLogContains("witness", "a5")
	envelopeIDs := f.createEnvelopes("a", 12)
	f.WaitForRecovery()
	f.InjectFaults("pause a4", "pause a5")
	f.reinstallInitialNodes()
	f.InjectFaults("kill witness", "pause b")
	f.injectFaultOnEach("start", initialNodes)
	f.requireNoSecondBootstrap("but only [] answered")
	f.InjectFaults("start witness")
	f.requireNoSecondBootstrap("start nodes [a4 a5]")

	// The other machines are lost too, so the site is rebuilt with all five.
	f.InjectFaults("wipe a4", "wipe a5", "kill a", "resume b")
	f.declareDestroyed("a")
	f.reinstallInitialNodes()
	f.InjectFaults("start a")
	f.signEnvelopes("a5", envelopeIDs, signerIDs...)
	f.requireRecovery()
}

func TestDestroyedSiteIsRebuiltWithoutOneMachine(t *testing.T) {
	f := startFixture(t)
	envelopeIDs := f.createEnvelopes("a", 12)
	f.WaitForRecovery()
	f.InjectFaults("wipe a")
	f.declareDestroyed("a")
	f.InjectFaults("start a2", "start a3")
	f.signEnvelopes("a", envelopeIDs, signerIDs...)
	f.WaitForState("a", client.StateInSync)
	f.InjectFaults("start a1")
	f.requireRecovery()
}

func TestCopiedBootstrapMarkersGiveUpNoGrantedSteps(t *testing.T) {
	f := startFixture(t)
	envelopeIDs := f.signWhileAlone()
	f.reinstallInitialNodes()
	f.InjectFaults("start b", "start a")
	f.probeEnvelopes(2*witnessSettleTime, envelopeIDs, "a", "b")
	f.requireNoSecondBootstrap("have no usable disk")
}

func TestReinstalledNodesOfASiteThatGrewInIsolationStartNoSecondSite(t *testing.T) {
	f := startFixture(t)
	f.isolateSiteA()
	_, err := devcluster.AddNode(t.Context(), f.Directory, "a", "rack=r2")
	require.NoError(t, err)
	f.reloadClusterFile()
	f.WaitForStatus("a", "has the added node", func(status client.SiteStatus) bool { return status.NodesUp == 4 })
	f.InjectFaults("kill a4")
	f.reinstallInitialNodes()
	f.damageAnchors("a[123]", os.Remove)
	f.InjectFaults("heal")
	f.injectFaultOnEach("start", initialNodes)
	f.requireNoSecondBootstrap("no usable disk and no anchor file")
}
