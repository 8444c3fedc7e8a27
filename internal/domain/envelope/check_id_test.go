package envelope

import (
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
)

func TestOnlyTheAttemptsOfOneWriteShareACheckID(t *testing.T) {
	computeID := func(stepType StepType, envelopeNumber, fingerprint byte, idempotencyKey string) ids.Check {
		request := &Request{Type: stepType, RequestId: []byte{envelopeNumber}, Fingerprint: []byte{fingerprint}, IdempotencyKey: idempotencyKey}
		return request.ComputeCheckID(ids.EnvelopeKey{envelopeNumber})
	}
	require.Equal(t, computeID(StepType_STEP_TYPE_CREATE, 1, 1, ""), computeID(StepType_STEP_TYPE_CREATE, 2, 1, ""))
	for _, other := range []ids.Check{computeID(typeSign, 2, 1, "a"), computeID(typeSign, 1, 2, "a"), computeID(typeSign, 1, 1, "b")} {
		require.NotEqual(t, computeID(typeSign, 1, 1, "a"), other)
	}
}
