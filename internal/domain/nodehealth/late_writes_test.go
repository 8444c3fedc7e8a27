package nodehealth

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
)

func TestWriteIsLateOnlyRelativeToItsSite(t *testing.T) {
	serverID := ids.NewNodeID(ids.SiteA, 1)
	var table lateWriteTable
	now := time.Unix(1e9, 0)
	recordWrite := func(latency time.Duration) time.Duration {
		table.recordWrite(now, serverID, latency)
		return table.getLatency(now, serverID)
	}
	require.Zero(t, recordWrite(time.Millisecond))
	require.Equal(t, time.Second, recordWrite(time.Second))
	require.Zero(t, table.getLatency(now.Add(lateWriteLifetime), serverID))
	require.Zero(t, recordWrite(minLateLatency))
	for range 10 * siteMedianDivisor {
		recordWrite(time.Second)
	}
	require.Zero(t, recordWrite(time.Second), "the median of the site is also 1 s")
}
