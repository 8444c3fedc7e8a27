package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
)

func TestOneFullNodeRestrictsFilesOnlyBesideANodeThatIsDown(t *testing.T) {
	members := []ids.NodeID{1, 2, 3}
	space := judgePeerSpace(members, members[:1], func(ids.NodeID) bool { return true }, peerFenceTimeout)
	require.False(t, space.mayRefuseFiles)
	require.False(t, space.isRefusalFinal(0))
	require.True(t, space.isRefusalFinal(fullReportTimeout))

	space = judgePeerSpace(members, members[:1], func(node ids.NodeID) bool { return node != 2 }, peerFenceTimeout)
	require.True(t, space.mayRefuseFiles)
	require.False(t, space.refusesAllFiles)
	require.True(t, space.isRefusalFinal(0))
}
