package backupapi

import (
	"testing"

	"github.com/go-jose/go-jose/v4"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/envelope"
)

var testKey = ids.NewEnvelopeKey(ids.NewTenant("demo"), ids.NewEnvelopeID(ids.SiteA, ids.NewTenant("demo"), "lease", 0))

func newRecord(t testing.TB, actionTypes ...envelope.StepType) *Record {
	requests := []*envelope.Request{{
		Type: envelope.StepType_STEP_TYPE_CREATE, Parties: []*envelope.Party{{Id: "p1", Order: 1}}, Files: []*envelope.File{{Name: "lease.pdf", Sha256: make([]byte, 32), Size: 1}},
	}}
	for _, actionType := range actionTypes {
		requests = append(requests, &envelope.Request{Type: actionType, PartyId: "p1"})
	}
	var state envelope.State
	record := &Record{EnvelopeKey: testKey[:]}
	for _, request := range requests {
		step := state.BuildUnsealedStep(testKey.GetID(), request, ids.SiteA, 1)
		require.NoError(t, state.ApplyStep(step))
		record.Steps = append(record.Steps, &RecordStep{Step: step})
	}
	require.NoError(t, record.Verify(testKey, jose.JSONWebKeySet{}))
	return record
}

func TestCompareRecords(t *testing.T) {
	created, viewed, declined := newRecord(t), newRecord(t, envelope.StepType_STEP_TYPE_VIEW), newRecord(t, envelope.StepType_STEP_TYPE_DECLINE)
	tombstone := &Record{Tombstone: &Tombstone{}}
	require.Equal(t, Missing, CompareRecords(viewed, nil))
	require.Equal(t, Missing, CompareRecords(viewed, created))
	require.Equal(t, Present, CompareRecords(created, viewed))
	require.Equal(t, Present, CompareRecords(tombstone, viewed))
	require.Equal(t, Diverged, CompareRecords(viewed, declined))
	require.Equal(t, Purged, CompareRecords(declined, tombstone))
}

func FuzzVerifyRecord(f *testing.F) {
	encoded, err := newRecord(f, envelope.StepType_STEP_TYPE_VIEW, envelope.StepType_STEP_TYPE_DECLINE).MarshalVT()
	require.NoError(f, err)
	f.Add(encoded)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if record := new(Record); record.UnmarshalVT(encoded) == nil && record.Verify(testKey, jose.JSONWebKeySet{}) == nil && record.Tombstone == nil {
			require.Len(t, record.ListFiles(), 1)
			require.Equal(t, Present, CompareRecords(record, record))
		}
	})
}

func FuzzParseKey(f *testing.F) {
	f.Add(FormatKey(testKey))
	f.Fuzz(func(t *testing.T, text string) {
		if key, err := ParseKey(text); err == nil {
			_, err := ids.ParseEnvelopeID(key.GetID().String())
			require.NoError(t, err)
		}
	})
}
