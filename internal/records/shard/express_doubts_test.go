package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
)

// doubtingGroup observes calls to the peer, and doubts every file while hasSuspectFiles is set.
type doubtingGroup struct {
	*instantGroup
	observeCall     func(*Call)
	hasSuspectFiles bool
	ensuredFiles    []ids.FileInfo
}

func (g *doubtingGroup) CallPeer(call *Call, timeout time.Duration, done func(*Reply, error)) {
	g.observeCall(call)
	g.instantGroup.CallPeer(call, timeout, done)
}

func (g *doubtingGroup) HasDoubtfulFiles() bool { return g.hasSuspectFiles }

func (g *doubtingGroup) IsFileDoubtful(ids.FileInfo) bool { return g.hasSuspectFiles }

func (g *doubtingGroup) EnsureFiles(files []ids.FileInfo, isExpected bool, checkID ids.Check, done func(error)) {
	g.ensuredFiles = append(g.ensuredFiles, files...)
	g.instantGroup.EnsureFiles(files, isExpected, checkID, done)
}

func TestReceiptOfAMirroredBacklogStepCoversDoubtfulEarlierFiles(t *testing.T) {
	pair, create, action := newSitePair(t), newLifecycleAppend(0, 0), newLifecycleAppend(0, 1)
	key := ids.EnvelopeKey(create.EnvelopeKey)
	action.Request.Files = nil
	require.True(t, pair.submitCall(ids.SiteA, encodeWriteCall(create))[0].Receipt.GetIsTwoSite())

	home := pair.groups[ids.SiteA].replicas[0].leader
	peer := &doubtingGroup{instantGroup: pair.groups[ids.SiteB], observeCall: func(*Call) {}}
	peer.replicas[0].leader.environment = peer
	home.environment = &doubtingGroup{instantGroup: pair.groups[ids.SiteA], observeCall: func(call *Call) {
		// The step acts like one from just before the end of an outage, which the log delivers without a gate.
		if steps := home.machine.histories.findHistory(key).steps; len(steps) == 2 {
			steps[1].location.IsBacklog = true
		}
		peer.hasSuspectFiles = peer.hasSuspectFiles || call.Express != nil && call.Express.Copy == nil
	}}
	require.True(t, pair.submitCall(ids.SiteA, encodeWriteCall(action))[0].Receipt.GetIsTwoSite())
	require.True(t, peer.hasSuspectFiles, "the home sent no request without a copy")
	require.Equal(t, create.Request.GetFileInfos(key.GetTenant()), peer.ensuredFiles)
}
