package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/problem"
)

func TestStoredUploadGetsNo429(t *testing.T) {
	require.True(t, problem.HasCode(convertLateRefusal(problem.Errorf(problem.Overloaded, "injected")), problem.Unavailable))
	require.NoError(t, convertLateRefusal(nil))
}
