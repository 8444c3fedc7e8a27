package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
)

// The node that relays a probe can pause for any time before it delivers the reply.
func TestRelayedLeaseMustBeCompleteAndOfTheCurrentRuns(t *testing.T) {
	for name, test := range map[string]struct {
		changeReply func(*Reply)
		isAccepted  bool
	}{
		"current":                      {func(*Reply) {}, true},
		"refused":                      {func(reply *Reply) { reply.HasLease = false }, false},
		"partial":                      {func(reply *Reply) { reply.IsLeasePartial = true }, false},
		"another run of this site":     {func(reply *Reply) { reply.Report.PeerRunId++ }, false},
		"another run of the peer":      {func(reply *Reply) { reply.Report.RunId++ }, false},
		"backlog that this site lacks": {func(reply *Reply) { reply.Report.DetachNumber++ }, false},
	} {
		pair := newSitePair(t)
		l := pair.groups[ids.SiteA].replicas[0].leader
		var probeReply *Reply
		pair.groups[ids.SiteB].replicas[0].HandleSurveyCall(&Call{IsProbe: true, Report: l.peer.newReport()}, func(reply *Reply) { probeReply = reply })
		test.changeReply(probeReply)
		list := &operation{earlierProbeCount: l.lease.probeCount, relayedLease: l.lease.acceptRelayedLease(probeReply)}
		require.Equal(t, test.isAccepted, l.lease.hasCompleteLease(list), name)
		require.False(t, l.lease.hasCompleteLease(&operation{earlierProbeCount: l.lease.probeCount}), "%s: the lease serves another operation", name)
	}
}
