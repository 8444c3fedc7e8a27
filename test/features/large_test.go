package features_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/test/testcluster"
)

func TestRecordOfManyPagesIsReadRepeatedSealedAndPurged(t *testing.T) {
	const viewCount = 80 // about 4 MB
	f := startFixture(t, testcluster.Options{})
	view := client.ActionRequest{Type: client.StepView, PartyID: "p1", Metadata: map[string]string{}}
	for index := range 50 {
		view.Metadata[fmt.Sprint("key", index)] = strings.Repeat("x", 1000)
	}
	id := createEnvelope(t, f.a, newRequest(1))
	for index := range viewCount {
		view.IdempotencyKey = fmt.Sprint(index)
		applyAction(t, f.a, id, view)
	}
	applyAction(t, f.b, id, newSign("p1"))
	view.IdempotencyKey = "3"
	for _, api := range f.getSiteClients() {
		require.Equal(t, 5, applyAction(t, api, id, view).Version)
		record, err := api.GetEnvelope(t.Context(), id)
		require.NoError(t, err)
		require.NoError(t, record.Verify(f.keys))
		require.Len(t, record.Steps, viewCount+2)
	}
	require.NoError(t, f.b.PurgeEnvelope(t.Context(), id))
	_, err := f.a.GetEnvelope(t.Context(), id)
	requireCode(t, client.CodePurged, err)
}
