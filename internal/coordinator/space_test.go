package coordinator

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/pack"
	"serafin.example/store/internal/problem"
	"serafin.example/store/internal/shard"
)

func TestFullDiskRefusesStepsUntilSpaceIsFreed(t *testing.T) {
	spaceErr := pack.ErrDiskFull
	c := &Coordinator{options: Options{CheckFreeSpace: func() error { return spaceErr }}}
	_, err := c.submitOperation(t.Context(), 0, &shard.Operation{Kind: shard.OperationKind_OPERATION_KIND_WRITE})
	refusal, isRefused := errors.AsType[*problem.Error](err)
	require.True(t, isRefused)
	require.Equal(t, problem.ReasonDiskFull, refusal.Reason)

	spaceErr = nil
	time.Sleep(spaceCheckInterval)
	require.False(t, c.space.isDiskFull(c.options.CheckFreeSpace))
}
