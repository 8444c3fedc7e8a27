package sitemap

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/ids"
)

func TestRecoveredMapSkipsEpochs(t *testing.T) {
	newest := newInitialMap(newTestRoster(map[ids.NodeID]string{ids.NewNodeID(ids.SiteA, 1): "rack"}), 1, nil, 1, 1)
	newest.CleanupRoundCount = 7
	recovered := newRecoveredMap(newest, nil, 2, time.Now())
	require.Greater(t, recovered.Epoch, newest.Epoch+1000)
	require.Equal(t, newest.CleanupRoundCount, recovered.CleanupRoundCount)
}
