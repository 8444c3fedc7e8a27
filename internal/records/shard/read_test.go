package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
)

func TestReadPacerLimitsOnlyLargeRecords(t *testing.T) {
	const recordSize = 16 << 20
	var pacer readPacer
	startTime, admittedCount := time.Unix(1e9, 0), 0
	for elapsed := time.Duration(0); elapsed < time.Second; elapsed += time.Millisecond {
		if pacer.admitRead(startTime.Add(elapsed), recordSize) {
			admittedCount++
		}
		require.True(t, pacer.admitRead(startTime.Add(elapsed), maxUnpacedRecordSize))
	}
	require.InDelta(t, largeReadBytesPerSecond/recordSize, admittedCount, 1)
	require.True(t, pacer.admitRead(startTime.Add(time.Minute), 16*recordSize), "an idle leader admits a record of any size")
}

func TestOriginDeniesNoEnvelopeThatItsPeerMayHaveRestored(t *testing.T) {
	action := newLifecycleAppend(0, 1)
	action.EnvelopeKey[ids.EnvelopeKeyLength-2]++ // An invalid check value, as after an acknowledged loss.
	read := mustEncode(&Call{Operations: &Operations{
		TimeoutMilliseconds: 60_000, Operations: []*Operation{{Kind: OperationKind_OPERATION_KIND_READ, EnvelopeKey: action.EnvelopeKey}},
	}})
	for _, test := range []struct {
		watermark    uint64
		isPeerSilent bool
	}{{0, true}, {1, false}, {1, true}} {
		pair := newSitePair(t)
		origin := pair.groups[ids.SiteA].replicas[0].leader
		origin.protocol.OwnWatermark = test.watermark
		if test.isPeerSilent {
			origin.lease.inFlightProbeCount = maxProbesInFlight
		}
		for _, call := range [][]byte{read, encodeWriteCall(action)} {
			if results := pair.submitCall(ids.SiteA, call); test.watermark != 0 && test.isPeerSilent {
				require.Empty(t, results)
			} else {
				require.Len(t, results, 1, "%+v", test)
				require.ErrorContains(t, results[0].GetError(), "does not exist")
			}
		}
	}
}
