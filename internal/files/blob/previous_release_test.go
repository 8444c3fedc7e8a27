package blob

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/base/ids"
)

func TestPreviousReleaseGetsNoEvidenceAboutAnAbsentNode(t *testing.T) {
	t.Parallel()
	c := newTestClusterAtVersion(t, 3, clusterversion.FinalRules)
	server, observer := c.getNode(ids.SiteA, 2), c.getOtherNode(ids.SiteB)
	c.startComparisons(&testRecords{}, time.Hour)
	c.waitForCheckpoints()
	require.NotEmpty(t, observer.Coverage.buildReport().ExhaustiveCheckpoints)

	c.killNode(c.siteNodes[ids.SiteA][0])
	observer.Coverage.recordLostCopy()
	c.waitForCheckpoints()
	require.Empty(t, observer.Coverage.buildReport().ExhaustiveCheckpoints)

	request, reply := &ComparisonRequest{Queries: []*GroupQuery{{Summaries: []*SetSummary{{}}}}}, &ComparisonReply{Differences: []*GroupDifference{{}}}
	require.NoError(t, comparisonServer{server.Service}.compareAtSite(c.ctx, request, reply))
	require.EqualValues(t, 1, reply.Differences[0].AbsentCount)
	require.EqualValues(t, 2, reply.Differences[0].StoreLossCount)
}
