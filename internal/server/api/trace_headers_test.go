package api

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDocumentListsRequestIDInEveryResponse(t *testing.T) {
	for path, item := range loadDocument(t).Paths.Map() {
		for method, operation := range item.Operations() {
			for status, response := range operation.Responses.Map() {
				require.Contains(t, response.Value.Headers, requestIDHeaderName, "%s %s %s", method, path, status)
			}
		}
	}
}
