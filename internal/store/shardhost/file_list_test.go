package shardhost

import (
	"context"
	"encoding/binary"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/files/pack"
)

func TestSlowGroupListsGiveShortPagesThatMissNoFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const listDuration, shardCount = 20 * time.Millisecond, 4
		var expected []ids.FileInfo
		for _, stored := range []struct{ group, fileCount int }{{1, 1}, {5, 2*fileListSize + 1}, {9, 2}, {1021, 3}} {
			key, _ := pack.GetBucketRange(ids.FileGroup(stored.group), 0)
			for index := range stored.fileCount {
				binary.BigEndian.PutUint32(key[4:], uint32(index))
				expected = append(expected, ids.FileInfo{Key: key})
			}
		}
		listGroup := func(_ context.Context, group ids.FileGroup, after *ids.FileKey, limit int) ([]ids.FileInfo, error) {
			time.Sleep(listDuration)
			files := slices.DeleteFunc(slices.Clone(expected), func(file ids.FileInfo) bool {
				return file.Key.GetGroup() != group || after != nil && ids.CompareFileKeys(file.Key, *after) <= 0
			})
			return files[:min(len(files), limit)], nil
		}
		lister := fileLister{shard: 1, shardCount: shardCount, listGroup: listGroup}
		var listed []ids.FileInfo
		for cursor := []byte(nil); ; {
			startTime := time.Now()
			files, nextCursor, err := lister.listPage(t.Context(), cursor)
			require.NoError(t, err)
			require.LessOrEqual(t, time.Since(startTime), maxListDuration+listDuration)
			if listed, cursor = append(listed, files...), nextCursor; len(cursor) == 0 {
				break
			}
		}
		require.Equal(t, expected, listed)
	})
}
