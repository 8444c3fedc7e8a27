package features_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/test/testcluster"
)

func TestDrainReportsAWitnessThatHasJustFailed(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{ShardCount: 1})
	require.NoError(t, cluster.GetOperator().SetSiteMode(t.Context(), "a", client.ModeDraining))
	cluster.WaitForStatus("a", "has no takeover obstacle", func(status client.SiteStatus) bool {
		return status.Mode == client.ModeDraining && status.TakeoverObstacle == ""
	})
	cluster.ApplyFaults("pause witness")
	status, err := cluster.GetOperator().GetStatus(t.Context(), "a")
	require.NoError(t, err)
	require.Contains(t, status.TakeoverObstacle, "witness")
}
