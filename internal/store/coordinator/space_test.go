package coordinator

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/records/shard"
)

func TestFullDiskRefusesSteps(t *testing.T) {
	c := &shardClient{siteView: &siteView{options: Options{IsSpaceScarce: func() bool { return true }}}}
	_, err := c.submitOperation(t.Context(), 0, &shard.Operation{Kind: shard.OperationKind_OPERATION_KIND_WRITE})
	refusal, isRefused := errors.AsType[*problem.Error](err)
	require.True(t, isRefused)
	require.Equal(t, problem.ReasonDiskFull, refusal.Reason)
}
