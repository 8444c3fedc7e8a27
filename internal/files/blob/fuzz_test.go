package blob

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
)

func FuzzDecodeGroupsAndAnswers(f *testing.F) {
	seed, err := newGroupList(0, ids.FileGroupCount-1).MarshalVT()
	require.NoError(f, err)
	f.Add(seed)
	f.Add(encodeAnswers(answerAbsent, 7))
	f.Fuzz(func(t *testing.T, payload []byte) {
		groups, _ := decodeGroups(payload)
		for _, group := range groups {
			require.Less(t, int(group), ids.FileGroupCount)
		}
		if answers, err := decodeAnswers(payload, 2); err == nil {
			require.Equal(t, payload, encodeAnswers(answers...))
		}
	})
}

func FuzzLoadLosses(f *testing.F) {
	path := filepath.Join(f.TempDir(), "losses")
	f.Add(append(make([]byte, ids.FileKeyLength), byte(lossAccepted)))
	f.Fuzz(func(t *testing.T, data []byte) {
		require.NoError(t, os.WriteFile(path, data, 0o600))
		var table lossTable
		table.loadLosses(vfs.Default, path)
		for key, known := range table.losses {
			require.LessOrEqual(t, known.kind, lossAccepted)
			require.True(t, bytes.Contains(data, append(key[:], byte(known.kind))))
		}
	})
}
