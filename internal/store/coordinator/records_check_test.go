package coordinator

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/envelope"
)

func TestFileThatSeveralStepsListIsCheckedOnce(t *testing.T) {
	step := &envelope.Step{Request: &envelope.Request{Files: []*envelope.File{{Sha256: make([]byte, len(ids.Hash{})), Size: 1}}}}
	require.NoError(t, checkStepFiles(t.Context(), ids.EnvelopeKey{}, []*envelope.Step{step, step}, func(_ context.Context, files []ids.FileInfo) error {
		require.Len(t, files, 1)
		return nil
	}))
}
