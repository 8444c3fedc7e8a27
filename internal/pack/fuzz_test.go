package pack

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/ids"
)

// FuzzParseIndexValues checks that whatever a parser of the index or of a file name accepts is encoded to the same value.
func FuzzParseIndexValues(f *testing.F) {
	f.Add(appendEntry(nil, entry{size: 1}))
	f.Add(appendBucketSummaries(nil, new(bucketSummaries)))
	f.Add([]byte(getStreamedName(ids.FileKey{1}, 3)))
	f.Fuzz(func(t *testing.T, data []byte) {
		if parsed, err := parseEntry(data); err == nil {
			require.Equal(t, data, appendEntry(nil, parsed))
		}
		if buckets, err := parseBucketSummaries(data); err == nil {
			require.Equal(t, data, appendBucketSummaries(nil, buckets))
		}
		if key, marker, isValid := parseStreamedName(string(data)); isValid {
			require.True(t, bytes.EqualFold(data, []byte(getStreamedName(key, marker))))
		}
	})
}
