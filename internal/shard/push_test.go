package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/crosssite"
	"serafin.example/store/internal/ids"
)

func TestFilesOfThePeersBacklogAreNotPushedBack(t *testing.T) {
	source := newSitePair(t).groups[ids.SiteA].replicas[0].leader.machine
	source.header.Protocol.MirrorFloor = 1
	steps := []historyStep{
		{location: crosssite.StepLocation{Site: ids.SiteB, Position: 1}},
		{location: crosssite.StepLocation{Site: ids.SiteA, Position: 1, IsBacklog: true}},
		{location: crosssite.StepLocation{Site: ids.SiteB, Position: 2, IsBacklog: true}},
	}
	require.Equal(t, steps[:2], source.findStepsToPush(steps))
}

// pushRecorder leaves each push running.
type pushRecorder struct {
	*instantGroup
	callbacks []func(error)
}

func (r *pushRecorder) PushFiles(_ []ids.FileInfo, done func(error)) {
	r.callbacks = append(r.callbacks, done)
}

func TestOverlappedPushesOfAShardAreLimitedToMaxGatedSize(t *testing.T) {
	group := &pushRecorder{instantGroup: newSitePair(t).groups[ids.SiteA]}
	shardLeader := group.replicas[0].leader
	shardLeader.environment = group
	canAppend := func() bool {
		create := newLifecycleAppend(0, 0)
		target := shardLeader.machine.histories.findHistory(ids.EnvelopeKey(create.EnvelopeKey))
		target.steps[0].location.IsBacklog = true
		return shardLeader.evaluator.pushOwedFiles(&operation{Operation: &Operation{Request: create.Request}, key: target.key, call: &operationCall{}}, target)
	}
	create := newLifecycleAppend(0, 0)
	create.Request.Files[0].Size = MaxGatedSize * 2 / 3
	require.NotNil(t, group.pair.submitCall(ids.SiteA, encodeWriteCall(create))[0].Receipt)
	shardLeader.peer.report.OwesFiles = true
	require.True(t, canAppend())
	require.False(t, canAppend())
	group.callbacks[0](nil)
	require.True(t, canAppend())
}
