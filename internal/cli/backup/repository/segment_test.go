package repository

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/archive/objectstore/objectstoretest"
)

func TestSegmentsKeepLastRecordWithFewRewrites(t *testing.T) {
	const commitCount, recordsPerCommit = 256, 100
	key, err := GenerateKey()
	require.NoError(t, err)
	r, expected := &Repository{store: objectstoretest.NewMemory(), key: key}, map[string][]string{}
	var segments []Segment
	var addedSize int64
	for commit := range commitCount {
		changes := map[string]directory{}
		for range recordsPerCommit {
			changed := directory{key: fmt.Sprintf("%066d", rand.N(commitCount*recordsPerCommit)), names: slices.Repeat([]string{fmt.Sprintf("%0130d", commit)}, rand.N(3))}
			changes[changed.key], expected[changed.key] = changed, changed.names
			addedSize += int64(len(changed.formatLine()))
		}
		segments, err = r.appendSegment(t.Context(), policySection, segments, changes)
		require.NoError(t, err)
		require.LessOrEqual(t, len(segments), 8)
	}
	require.Less(t, r.CountTransferredBytes(), 2*8*addedSize)

	loaded, err := r.loadSegments(t.Context(), segments)
	require.NoError(t, err)
	defer loaded.releaseStorage()
	actual, previousKey := map[string][]string{}, ""
	for merged, err := range mergeDirectories(loaded.listSources()...) {
		require.NoError(t, err)
		require.Less(t, previousKey, merged.key)
		actual[merged.key], previousKey = append([]string{}, merged.names...), merged.key
	}
	require.Equal(t, expected, actual)
}

func FuzzMergeSegments(f *testing.F) {
	f.Add("a x\nc\n", "a y z\nb x\n")
	f.Fuzz(func(t *testing.T, earlier, later string) {
		lineCount := 0
		for _, err := range mergeDirectories(parseDirectories(strings.NewReader(earlier)), parseDirectories(strings.NewReader(later))) {
			require.NoError(t, err)
			lineCount++
			require.LessOrEqual(t, lineCount, 2+strings.Count(earlier+later, "\n"))
		}
	})
}
