package blob

// This file holds what package gc needs from a node's replica.

import (
	"context"
	"io"
	"slices"

	lru "github.com/hashicorp/golang-lru/v2"

	"serafin.example/store/internal/ids"
	"serafin.example/store/internal/pack"
	"serafin.example/store/internal/placement"
	"serafin.example/store/internal/transfer"
	"serafin.example/store/internal/transport"
)

const (
	// methodWasCollected takes a file key, and returns one byte if cleanup recently deleted the file.
	methodWasCollected = transport.MethodBaseBlobCleanup
	// collectedKeyCount bounds the deletes that a node remembers. A download of a forgotten file only
	// postpones its collection.
	collectedKeyCount = 1 << 16
)

// cleanupState is the Service's part of file cleanup and of the scrub.
type cleanupState struct {
	collectedKeys *lru.Cache[ids.FileKey, struct{}]
	lostFiles     lostFileSet
	losses        lossTable
}

func (s *Service) startCleanup() (err error) {
	if s.cleanup.collectedKeys, err = lru.New[ids.FileKey, struct{}](collectedKeyCount); err != nil {
		return err
	}
	s.options.Transport.Handle(methodWasCollected, transport.ScopeSite, func(request *transport.Request) {
		if len(request.Payload) == ids.FileKeyLength && s.cleanup.collectedKeys.Contains(ids.FileKey(request.Payload)) {
			request.Reply([]byte{1})
		} else {
			request.Reply()
		}
	})
	return s.startScrub()
}

// DeleteFiles is pack.Store.DeleteFiles for files that no envelope references.
func (s *Service) DeleteFiles(keys []ids.FileKey, condition pack.DeleteCondition) (isDeleted []bool, err error) {
	isDeleted, err = s.options.Packs.DeleteFiles(keys, condition)
	for index, key := range keys {
		s.localPins.removeFile(key)
		s.sitePins.removeFile(key)
		if err == nil && isDeleted[index] {
			s.cleanup.collectedKeys.Add(key, struct{}{})
			continue
		}
		// The other replicas may have deleted a file that is in use again.
		for _, node := range placement.GetReplicas(s.getFileNodes(key.GetGroup())) {
			s.groups.addHint(key.GetGroup(), node)
		}
	}
	return isDeleted, err
}

// openCollected reads a file that cleanup has deleted at this site from the peer site, and does not
// store it. The sites delete at different times, so downloads that stored it would copy it back and
// forth forever. The reader is nil if the file is not such a file, or the peer site has no copy either.
func (s *Service) openCollected(ctx context.Context, first *chunkRead) (io.ReadSeekCloser, int64) {
	if first.answer != answerAbsent || !s.wasCollected(ctx, first.key) {
		return nil, 0
	}
	source := func(ctx context.Context, read *chunkRead) error {
		return s.readFromPeer(ctx, transport.ChannelBulkStream, read)
	}
	read := newChunkRead(first.key, 0)
	if source(ctx, read) != nil || !read.answer.isHeld() {
		return nil, 0
	}
	reader, err := s.newFileReader(ctx, ids.FileInfo{Key: read.key, Size: int64(read.answer)}, source)
	if err != nil {
		return nil, 0
	}
	reader.current = read
	return reader, int64(read.answer)
}

func (s *Service) wasCollected(ctx context.Context, key ids.FileKey) bool {
	order := s.orderNodes(s.getFileNodes(key.GetGroup()))
	var calls []*transfer.Call
	for _, node := range order.nodes[:min(order.healthyCount, replicaCount)] {
		calls = append(calls, s.links.BeginCall(transfer.Message{Node: node, Channel: transport.ChannelBulk, Method: methodWasCollected, Timeout: queryTimeout}, key[:]))
	}
	return slices.ContainsFunc(calls, func(call *transfer.Call) bool {
		reply, err := call.WaitForReply(ctx)
		return err == nil && len(reply) > 0
	})
}
