package features_test

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/test/testcluster"
)

func waitForReadiness(cluster *testcluster.Cluster, site string, expectedStatus int) {
	cluster.WaitUntil(fmt.Sprintf("/readyz answers %d at site %s", expectedStatus, site), func() error {
		return checkReadiness(cluster, site, expectedStatus)
	})
}

func checkReadiness(cluster *testcluster.Cluster, site string, expectedStatus int) error {
	for _, url := range cluster.File.GetURLs(site) {
		response, err := http.Get(url + "/readyz")
		if err != nil {
			return err
		}
		_ = response.Body.Close()
		if response.StatusCode != expectedStatus {
			return fmt.Errorf("%s answers %d, expected %d", url, response.StatusCode, expectedStatus)
		}
	}
	return nil
}

func startDrainedCluster(t *testing.T) *testcluster.Cluster {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{ShardCount: 1})
	cluster.WaitUntilWitnessGrants()
	waitForReadiness(cluster, "b", http.StatusOK)
	require.NoError(t, cluster.GetOperator().SetSiteMode(t.Context(), "a", client.ModeDraining))
	waitForReadiness(cluster, "a", http.StatusServiceUnavailable)
	return cluster
}

func TestDrainIsRefusedWhileTheOtherSiteDrains(t *testing.T) {
	cluster := startDrainedCluster(t)
	operator := cluster.GetOperator()
	require.ErrorContains(t, operator.SetSiteMode(t.Context(), "b", client.ModeDraining), "serafin site resume a")
	waitForReadiness(cluster, "b", http.StatusOK)
	require.NoError(t, operator.SetSiteMode(t.Context(), "a", client.ModeActive))
	require.NoError(t, operator.SetSiteMode(t.Context(), "b", client.ModeDraining))
}

func TestDrainedSiteIsReadyOnlyWhileTheOtherSiteIsNot(t *testing.T) {
	cluster := startDrainedCluster(t)
	require.NoError(t, cluster.GetOperator().SetSiteMode(t.Context(), "b", client.ModeFenced))
	waitForReadiness(cluster, "a", http.StatusOK)
	require.NoError(t, cluster.GetOperator().SetSiteMode(t.Context(), "b", client.ModeActive))
	waitForReadiness(cluster, "a", http.StatusServiceUnavailable)

	cluster.ApplyFaults("kill b")
	waitForReadiness(cluster, "a", http.StatusOK)
	cluster.ApplyFaults("start b")
	waitForReadiness(cluster, "a", http.StatusServiceUnavailable)
}

func TestDrainedSiteIsReadyInALinkCutOnlyWhileTheWitnessHasLostTheOtherSite(t *testing.T) {
	cluster := startDrainedCluster(t)
	api := cluster.NewSiteClient("b")
	id := createEnvelope(t, api, newRequest(1))
	cluster.ApplyFaults("cut a b")
	applyAction(t, api, id, newSign("p1")) // Site b now has a grant, so site a cannot take over.
	cluster.ApplyFaults("pause b")
	waitForReadiness(cluster, "a", http.StatusOK)
	cluster.ApplyFaults("resume b")
	waitForReadiness(cluster, "a", http.StatusServiceUnavailable)
	waitForReadiness(cluster, "b", http.StatusOK)
}

func TestDrainedSiteThatHasTakenOverIsReadyWhileThePeerIsCutOff(t *testing.T) {
	cluster := startDrainedCluster(t)
	cluster.ApplyFaults("kill b")
	cluster.WaitForStatus("a", "has taken over", func(status client.SiteStatus) bool { return status.ShardsTakenOver == 1 })
	cluster.ApplyFaults("cut a b", "start b")
	cluster.WaitForStatus("b", "reaches the witness", func(status client.SiteStatus) bool { return status.WitnessReachable })
	// A restarted node has no earlier result to repeat.
	cluster.ApplyFaults("stop a1", "start a1")
	waitForReadiness(cluster, "a", http.StatusOK)
	cluster.ApplyFaults("heal")
	waitForReadiness(cluster, "a", http.StatusServiceUnavailable)
}
