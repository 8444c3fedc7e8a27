package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/envelope"
)

// FuzzDecodeRecord passes a log record of the peer through the decoders that precede its ingestion. A reused
// Entry must give the same result as a new one.
func FuzzDecodeRecord(f *testing.F) {
	request := &envelope.Request{Type: envelope.StepType_STEP_TYPE_CREATE, Parties: []*envelope.Party{{Id: "p1", Order: 1}}}
	step := new(envelope.State).BuildUnsealedStep(ids.EnvelopeID{}, request, ids.SiteB, 1)
	seed := encodeRecord(nil, 0, &Entry{
		EnvelopeKey: make([]byte, ids.EnvelopeKeyLength), Step: mustEncode(&StoredStep{Step: step, Position: 1}),
		Files: []*FileReference{NewFileReference(ids.FileInfo{Size: 1}, true)},
	})
	f.Add(seed)
	f.Fuzz(func(t *testing.T, record []byte) {
		var fresh, reused Entry
		require.NoError(t, reused.decodeRecord(seed))
		if fresh.decodeRecord(record) != nil {
			return
		}
		require.NoError(t, reused.decodeRecord(record))
		require.Equal(t, mustEncode(&fresh), mustEncode(&reused))
		require.LessOrEqual(t, len(getDistinctFiles(fresh.Files)), len(fresh.Files))
		if stored, err := new(decodedStep).decodeStep(fresh.Step); err == nil {
			target := &history{}
			require.Equal(t, target.appendStep(stored, fresh.Step) == nil, target.exists())
		}
	})
}
