package devcluster

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyNodesThatOutnumberTheCPUsGetABlock(t *testing.T) {
	cpus := []int{1, 2, 3, 5, 8, 9, 10, 11, 20}
	require.Equal(t, cpus[:4], selectCPUBlock(cpus, 6, 10))
	require.Equal(t, cpus[4:], selectCPUBlock(cpus, 7, 10))
	require.Nil(t, selectCPUBlock(cpus, 7, len(cpus)))
	require.Nil(t, selectCPUBlock(cpus[:7], 7, 80))
}
