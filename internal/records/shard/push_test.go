package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/records/crosssite"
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
