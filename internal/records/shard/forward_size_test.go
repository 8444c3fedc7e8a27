package shard

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/envelope"
)

// callSizeRecorder records the size of the largest call with operations to the peer.
type callSizeRecorder struct {
	Environment
	maxSize int
}

func (r *callSizeRecorder) CallPeer(call *Call, timeout time.Duration, done func(*Reply, error)) {
	r.maxSize = max(r.maxSize, call.Operations.SizeVT())
	r.Environment.CallPeer(call, timeout, done)
}

func TestForwardedCallHasALimitInBytes(t *testing.T) {
	const envelopeCount, nameSize = 12, 100_000
	pair := newSitePair(t)
	var call *Call
	for number := range envelopeCount {
		submitCreate(t, pair.groups[ids.SiteA], number)
		added := newLifecycleAppend(number, 1)
		added.Request.Type, added.Request.PartyId, added.Request.Email = envelope.StepType_STEP_TYPE_REASSIGN, "p1", "signer@example.com"
		added.Request.Name = strings.Repeat("n", nameSize)
		if next := decodeCall(encodeWriteCall(added)); call == nil {
			call = next
		} else {
			call.Operations.Operations = append(call.Operations.Operations, next.Operations.Operations...)
		}
	}
	recorder := &callSizeRecorder{Environment: pair.groups[ids.SiteB]}
	pair.groups[ids.SiteB].replicas[0].leader.environment = recorder
	results := pair.submitCall(ids.SiteB, mustEncode(call))
	require.Len(t, results, envelopeCount)
	for _, result := range results {
		require.EqualValues(t, 2, result.Receipt.GetVersion())
	}
	require.Greater(t, recorder.maxSize, nameSize)
	require.Less(t, recorder.maxSize, 3*nameSize)
}
