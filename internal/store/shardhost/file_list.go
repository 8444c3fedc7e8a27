package shardhost

import (
	"context"
	"encoding/binary"
	"time"

	"serafin.example/store/internal/base/ids"
)

const (
	fileListSize = 2048
	// maxListDuration keeps a page within the timeout of the peer's call, however many groups the shard has.
	maxListDuration   = 500 * time.Millisecond
	groupCursorLength = 2
)

// fileLister pages through the files in the placement groups of one shard.
type fileLister struct {
	shard      ids.Shard
	shardCount int
	listGroup  func(ctx context.Context, group ids.FileGroup, after *ids.FileKey, limit int) ([]ids.FileInfo, error)
}

// listPage takes and returns a cursor that is the last listed key, or the number of the next group. An empty cursor
// is the start and the end. A page before the end may have no files.
func (l fileLister) listPage(ctx context.Context, cursor []byte) (files []ids.FileInfo, nextCursor []byte, err error) {
	group, after := ids.FileGroup(l.shard), (*ids.FileKey)(nil)
	switch len(cursor) {
	case ids.FileKeyLength:
		after = (*ids.FileKey)(cursor)
		group = after.GetGroup()
	case groupCursorLength:
		group = ids.FileGroup(binary.BigEndian.Uint16(cursor))
	}
	for startTime := time.Now(); group < ids.FileGroupCount; group, after = group+ids.FileGroup(l.shardCount), nil {
		if after == nil && time.Since(startTime) > maxListDuration {
			return files, binary.BigEndian.AppendUint16(nil, uint16(group)), nil
		}
		listed, err := l.listGroup(ctx, group, after, fileListSize-len(files))
		if err != nil {
			return nil, nil, err
		}
		if files = append(files, listed...); len(files) >= fileListSize {
			return files, files[len(files)-1].Key[:], nil
		}
	}
	return files, nil, nil
}
