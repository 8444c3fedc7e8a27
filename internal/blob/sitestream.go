package blob

import (
	"context"
	"crypto/sha256"
	"errors"
	"hash"
	"slices"

	"serafin.example/store/internal/ids"
	"serafin.example/store/internal/problem"
	"serafin.example/store/internal/service"
	"serafin.example/store/internal/transfer"
	"serafin.example/store/internal/transport"
)

// siteStream is the transfer.Sink that writes a large file to three nodes of this site. It drops a
// node that fails, and a stalled one while a quorum remains; repair supplies that node's copy.
type siteStream struct {
	service    *Service
	file       ids.FileInfo
	stamp      stamp
	listLength int
	streams    []*transfer.Stream
	outcome    writeOutcome
}

func (s *Service) openSiteStream(channel transport.Channel, key ids.FileKey) *siteStream {
	sent, files := s.getStamp()
	order := s.orderNodes(files.Groups[key.GetGroup()].Nodes)
	w := &siteStream{service: s, file: ids.FileInfo{Key: key}, stamp: sent, listLength: order.length}
	for _, node := range order.nodes[:order.getWriteTargetCount()] {
		w.streams = append(w.streams, s.links.OpenStream(node, channel, appendWriteHeader(nil, key, w.stamp)))
	}
	return w
}

func (w *siteStream) WriteChunk(ctx context.Context, chunk []byte) error {
	for index := 0; index < len(w.streams); {
		stream := w.streams[index]
		policy := transfer.AbandonNever
		if len(w.streams) > getWriteQuorum(w.listLength) {
			policy = transfer.AbandonIfStalled
		}
		err := stream.WriteChunk(ctx, chunk, policy)
		switch {
		case ctx.Err() != nil:
			return ctx.Err()
		case err != nil:
			w.outcome.addResult(false, err)
			stream.Abort()
			w.streams = slices.Delete(w.streams, index, index+1)
		default:
			index++
		}
	}
	if len(w.streams) == 0 {
		return w.outcome.getError(w.listLength)
	}
	w.file.Size += int64(len(chunk))
	return nil
}

func (w *siteStream) Commit(ctx context.Context) ([]byte, error) {
	return encodeWriteResult(w.commitToQuorum(ctx))
}

// commitToQuorum returns once a quorum has committed, or all nodes have answered or failed.
func (w *siteStream) commitToQuorum(ctx context.Context) (isNew bool, err error) {
	type result struct {
		node  ids.NodeID
		isNew bool
		err   error
	}
	group, results := w.file.Key.GetGroup(), make(chan result, len(w.streams))
	omittedNodes := slices.Clone(w.service.getFileNodes(group))
	for _, stream := range w.streams {
		omittedNodes = slices.DeleteFunc(omittedNodes, func(node ids.NodeID) bool { return node == stream.GetNode() })
		stream.StartCommit(func(reply []byte, err error) {
			isNew, err := decodeWriteResult(reply, err)
			if err != nil {
				w.service.groups.addHint(group, stream.GetNode())
			}
			results <- result{stream.GetNode(), isNew, err}
		})
	}
	// Only a hint that follows the commit of the other nodes is sure to find the file there.
	defer func() {
		for _, node := range omittedNodes {
			w.service.groups.addHint(group, node)
		}
	}()
	var refusingNode ids.NodeID
	for range w.streams {
		select {
		case received := <-results:
			if w.outcome.addResult(received.isNew, received.err); received.err != nil {
				omittedNodes = append(omittedNodes, received.node)
			}
			if errors.Is(received.err, errPlacementChanged) {
				refusingNode = received.node
			}
		case <-ctx.Done():
			return false, ctx.Err()
		}
		if w.outcome.storedCount >= getWriteQuorum(w.listLength) {
			w.service.sitePins.addFile(w.file, w.stamp.epoch)
			return !w.outcome.isRenewal, nil
		}
	}
	if refusingNode != 0 {
		return !w.outcome.isRenewal, w.repeatStream(ctx, refusingNode)
	}
	return !w.outcome.isRenewal, w.outcome.getError(w.listLength)
}

func (w *siteStream) Abort() {
	for _, stream := range w.streams {
		stream.Abort()
	}
}

// verifyingSink commits to its target only a stream that matches its key and is within service.MaxFileSize.
type verifyingSink struct {
	transfer.Sink
	key    ids.FileKey
	digest fileDigest
}

func newVerifyingSink(key ids.FileKey, target transfer.Sink) *verifyingSink {
	return &verifyingSink{target, key, newFileDigest()}
}

func (v *verifyingSink) WriteChunk(ctx context.Context, chunk []byte) error {
	if err := v.digest.addChunk(chunk); err != nil {
		return err
	}
	return v.Sink.WriteChunk(ctx, chunk)
}

func (v *verifyingSink) Commit(ctx context.Context) ([]byte, error) {
	if err := checkHash(v.key.GetHash(), v.digest.getHash()); err != nil {
		v.Abort()
		return nil, err
	}
	return v.Sink.Commit(ctx)
}

// fileDigest computes the SHA-256 and the size of a large file.
type fileDigest struct {
	hasher hash.Hash
	size   int64
}

func newFileDigest() fileDigest { return fileDigest{hasher: sha256.New()} }

func (d *fileDigest) addChunk(chunk []byte) error {
	if d.size += int64(len(chunk)); d.size > service.MaxFileSize {
		return problem.Errorf(problem.TooLarge, "the file exceeds %d bytes", service.MaxFileSize)
	}
	d.hasher.Write(chunk)
	return nil
}

func (d *fileDigest) getHash() ids.Hash { return ids.Hash(d.hasher.Sum(nil)) }
