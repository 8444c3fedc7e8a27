package api

import (
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/timing"
)

func TestDocumentListsTraceHeadersInEveryResponse(t *testing.T) {
	for path, item := range loadDocument(t).Paths.Map() {
		for method, operation := range item.Operations() {
			for status, response := range operation.Responses.Map() {
				for _, name := range []string{requestIDHeaderName, timing.HeaderName} {
					require.Contains(t, response.Value.Headers, name, "%s %s %s", method, path, status)
				}
			}
		}
	}
}
