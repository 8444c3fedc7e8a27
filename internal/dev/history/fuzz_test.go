package history

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzReadBulkLines(f *testing.F) {
	f.Add(`{"row":1,"envelope_id":"x","version":1}` + "\n" + `{"row":0,"error":{"status":503}}` + "\n")
	f.Fuzz(func(t *testing.T, body string) {
		require.NoError(t, readBulkLines(strings.NewReader(body), &Operation{}, make([]*Operation, 2)))
	})
}
