package security_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/test/knownbug"
	"serafin.example/store/test/testcluster"
)

func TestSiteThatMissedRemovalRefusesRemovedNode(t *testing.T) {
	knownbug.ExpectFailure(t, "K43", "the isolated site accepts the removed node")
	cluster := testcluster.Start(t, testcluster.Options{ShardCount: shardCount, NodesPerSite: 4})
	cluster.ApplyFaults("cut a b", "cut b witness")
	require.ErrorContains(t, requestKeyDigest(t, removeNode(t, cluster)), removalMessage, "the isolated site accepts the removed node")
}
