package coordinator

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
)

func FuzzDecodeFileKeys(f *testing.F) {
	f.Add(make([]byte, 2*ids.FileKeyLength+1))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		keys := ids.SplitFileKeySet(encoded)
		require.True(t, slices.IsSortedFunc(keys, ids.CompareFileKeys))
		for _, key := range keys {
			require.True(t, bytes.Contains(encoded, key[:]))
		}
	})
}
