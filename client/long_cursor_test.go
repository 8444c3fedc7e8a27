package client

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLongFeedCursorPassesAProxyThatLimitsTheRequestLine(t *testing.T) {
	const maxRequestLineLength = 8 << 10
	node := startNode(t, func(_ int, writer http.ResponseWriter, request *http.Request) {
		if len(request.RequestURI) > maxRequestLineLength {
			writer.WriteHeader(http.StatusRequestURITooLong)
			return
		}
		fmt.Fprintf(writer, `{"events":[],"cursor":"%s-%s"}`, request.FormValue("cursor"), request.FormValue("limit"))
	})
	api := newTestClient(t, Options{}, []string{node.URL})
	for _, length := range []int{1, maxFeedQueryLength - 20, maxFeedQueryLength, 100_000} {
		cursor := strings.Repeat("c", length)
		page, err := api.ReadEvents(t.Context(), EventQuery{Cursor: cursor, Limit: 7})
		require.NoError(t, err, length)
		require.Equal(t, cursor+"-7", page.Cursor, length)
	}
}
