package gc

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
)

func FuzzDecodeKeys(f *testing.F) {
	f.Add(ids.JoinFileKeys([]ids.FileKey{{1}, {2}}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if keys, err := decodeKeys(encoded); err == nil {
			require.LessOrEqual(t, len(keys), maxBatchKeys)
			require.True(t, bytes.Equal(encoded, ids.JoinFileKeys(keys)))
		}
	})
}
