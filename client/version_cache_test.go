package client

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSessionReadFollowsEventsAndListItems(t *testing.T) {
	a1 := startNode(t, func(_ int, writer http.ResponseWriter, request *http.Request) {
		switch request.URL.Path {
		case "/v1/events":
			fmt.Fprint(writer, `{"cursor":"c","events":[{"envelope_id":"signed","version":2,"type":"sign"},{"envelope_id":"purged","version":5,"type":"purge"}]}`)
		case envelopesPath:
			fmt.Fprint(writer, `{"envelopes":[{"id":"listed","version":3}],"complete":true}`)
		default:
			writeProblem(writer, http.StatusNotFound, CodeNotFound)
		}
	})
	api := newTestClient(t, Options{}, []string{a1.URL})
	_, err := api.ReadEvents(t.Context(), EventQuery{})
	require.NoError(t, err)
	_, err = api.ListEnvelopes(t.Context(), ListQuery{})
	require.NoError(t, err)
	for envelopeID, expectedVersion := range map[string]string{"signed": "2", "listed": "3", "purged": "4"} {
		_, err := api.GetSessionEnvelope(t.Context(), envelopeID, 1)
		require.True(t, HasCode(err, CodeNotFound), err)
		requests := a1.getRequests()
		require.Equal(t, expectedVersion, requests[len(requests)-1].URL.Query().Get("min_version"), envelopeID)
	}
}

func TestEventsLowerNoVersionOfASessionRead(t *testing.T) {
	a1 := startNode(t, func(_ int, writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/v1/events" {
			fmt.Fprint(writer, `{"cursor":"c","events":[{"envelope_id":"e1","version":1},{"envelope_id":"e2","version":1},{"envelope_id":"signed","version":1}]}`)
		} else {
			writeProblem(writer, http.StatusNotFound, CodeNotFound)
		}
	})
	api := newTestClient(t, Options{VersionCacheSize: 2}, []string{a1.URL})
	require.NoError(t, api.acceptReceipt(Receipt{EnvelopeID: "signed", Version: 2}))
	_, err := api.ReadEvents(t.Context(), EventQuery{})
	require.NoError(t, err)
	for envelopeID, expectedQuery := range map[string]string{"signed": "consistency=session&min_version=2", "e2": "min_version=1"} {
		_, err := api.GetSessionEnvelope(t.Context(), envelopeID, 0)
		require.True(t, HasCode(err, CodeNotFound), err)
		requests := a1.getRequests()
		require.Equal(t, expectedQuery, requests[len(requests)-1].URL.RawQuery)
	}
}
