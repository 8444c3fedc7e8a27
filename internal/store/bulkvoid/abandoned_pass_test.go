package bulkvoid

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/domain/envelope"
	"serafin.example/store/internal/domain/storeapi"
)

func TestRowsListedAfterTheClientLeftStayOpen(t *testing.T) {
	var clientErr error
	store := &fakeStore{statuses: []envelope.Status{sent}, beforeList: func(storeapi.ListQuery, *storeapi.ListPage) error {
		clientErr = io.EOF
		return nil
	}}
	_, err := ContinuePass(t.Context(), Store{ListEnvelopes: store.listEnvelopes, VoidEnvelopes: store.voidEnvelopes, CheckClient: func() error { return clientErr }}, make([]byte, 16), "")
	require.ErrorIs(t, err, io.EOF)
	require.Equal(t, []envelope.Status{sent}, store.statuses)
}
