package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/cluster/config"
	"serafin.example/store/internal/cluster/liveness"
	"serafin.example/store/internal/net/transport/transporttest"
)

func TestRecoveryWaitsForANodeWithoutServices(t *testing.T) {
	self := ids.NewNodeID(ids.SiteA, 1)
	monitor := liveness.New(liveness.Options{Transport: transporttest.NewNetwork(t).StartTransport(self), SiteNodes: []ids.NodeID{self}})
	defer monitor.Close()
	require.Len(t, diskRecovery{&node{liveness: monitor, process: &config.Process{Settings: config.Settings{Self: self}}}}.ListShardWaits(t.Context()), 1)
}
