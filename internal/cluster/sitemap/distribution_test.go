package sitemap

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNodeFetchesAMapThatTheLeaderDoesNotDeliver(t *testing.T) {
	site := startHealthySite(t, 5)
	// Nodes 4 and 5 have no replica of the site map, so neither distributes it.
	source, receiver := site.nodes[4].manager, site.nodes[5].manager
	successor := source.cache.getRecord().newSuccessor()
	successor.Version += 100 // No commit takes this version meanwhile.
	successor.Epoch++
	require.NoError(t, source.cache.installMap(successor))
	site.waitUntil(func() error {
		if epoch := receiver.GetMap().GetEpoch(); epoch != successor.Epoch {
			return fmt.Errorf("node 5 has epoch %d, expected %d", epoch, successor.Epoch)
		}
		return nil
	})
}
