package multiraft

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzDecodeKeys(f *testing.F) {
	keys := newGroupKeys(1)
	f.Add(keys.appendEntryKey(nil, 7))
	f.Add(encodeIDKey(replicaPrefix, GroupID(1)))
	f.Fuzz(func(t *testing.T, key []byte) {
		if index, err := keys.decodeEntryKey(key); err == nil && bytes.HasPrefix(key, keys.log.Start) {
			require.Equal(t, key, keys.appendEntryKey(nil, index))
		}
		if id, err := decodeIDKey(replicaPrefix, key); err == nil && bytes.HasPrefix(key, []byte(replicaPrefix)) {
			require.Equal(t, key, encodeIDKey(replicaPrefix, id))
		}
	})
}
