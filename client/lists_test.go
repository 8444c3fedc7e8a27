package client

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestIterationGrowsPagesUnlessLimitIsSet(t *testing.T) {
	for limit, expectedLimits := range map[int][]string{0: {"", "250", "1000", "1000"}, 7: {"7", "7", "7", "7"}} {
		node := startNode(t, func(requestIndex int, writer http.ResponseWriter, _ *http.Request) {
			fmt.Fprintf(writer, `{"envelopes":[{}],"next_cursor":%q,"complete":true}`, []string{"1", "2", "3", ""}[requestIndex])
		})
		for _, err := range newTestClient(t, Options{}, []string{node.URL}).IterateEnvelopes(t.Context(), ListQuery{Limit: limit}) {
			require.NoError(t, err)
		}
		var limits []string
		for _, request := range node.getRequests() {
			limits = append(limits, request.URL.Query().Get("limit"))
		}
		require.Equal(t, expectedLimits, limits)
	}
}
