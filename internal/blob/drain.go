package blob

import (
	"context"
	"crypto/sha256"
	"slices"
	"sync"
	"time"

	"serafin.example/store/internal/ctxtime"
	"serafin.example/store/internal/ids"
	"serafin.example/store/internal/pack"
	"serafin.example/store/internal/transfer"
	"serafin.example/store/internal/transport"
)

const (
	// maxBatchFiles and one chunk of bytes are the limits of a batch of small files.
	maxBatchFiles = 512
	// maxDrainBatches is the number of batches or large files that a node pulls or stores at a time.
	maxDrainBatches = 12
	// maxDrainWriteBytes bounds the backlog's part of a group commit, and so its delay of live writes.
	maxDrainWriteBytes = 1 << 20
	// minWriteCost is the number of bytes that the index entry and messages of one file count as.
	minWriteCost = 4 << 10
)

// splitBatches groups files into batches of small files, and batches that hold one large file.
func splitBatches(files []ids.FileInfo) (batches [][]ids.FileInfo) {
	for len(files) > 0 {
		count, byteCount := 1, files[0].Size
		for ; count < min(len(files), maxBatchFiles) && byteCount+files[count].Size <= pack.ChunkSize; count++ {
			byteCount += files[count].Size
		}
		batches, files = append(batches, files[:count]), files[count:]
	}
	return batches
}

func newFirstChunkReads(files []ids.FileInfo) []*chunkRead {
	reads := make([]*chunkRead, len(files))
	for index, file := range files {
		reads[index] = newChunkRead(file.Key, 0)
	}
	return reads
}

// failureList collects files from concurrent goroutines.
type failureList struct {
	mutex sync.Mutex
	files []ids.FileInfo
}

func (l *failureList) addFiles(files ...ids.FileInfo) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.files = append(l.files, files...)
}

// claimTable keeps concurrent calls of Drain from pulling one file twice, as when a bulk send has
// made many shards owe it.
type claimTable struct {
	mutex sync.Mutex
	// claims maps each file that is being pulled to a channel that is closed when its batch ends.
	claims map[ids.FileKey]chan struct{}
}

// runClaimed passes the files that no other batch is pulling to pull. It returns the others, after
// their batches or ctx have ended.
func (t *claimTable) runClaimed(ctx context.Context, files []ids.FileInfo, pull func([]ids.FileInfo)) (others []ids.FileInfo) {
	var claimed []ids.FileInfo
	var awaited []chan struct{}
	finished := make(chan struct{})
	t.mutex.Lock()
	if t.claims == nil {
		t.claims = map[ids.FileKey]chan struct{}{}
	}
	for _, file := range files {
		if claim := t.claims[file.Key]; claim != nil {
			others, awaited = append(others, file), append(awaited, claim)
		} else {
			claimed, t.claims[file.Key] = append(claimed, file), finished
		}
	}
	t.mutex.Unlock()
	pull(claimed)
	t.mutex.Lock()
	for _, file := range claimed {
		delete(t.claims, file.Key)
	}
	t.mutex.Unlock()
	close(finished)
	for _, claim := range awaited {
		select {
		case <-claim:
		case <-ctx.Done():
		}
	}
	return others
}

// Drain makes owed files durable and pinned at this site at backlog priority, roughly in the given
// order, and returns those that it could not get. Concurrent calls share one pacer. A call takes at
// least two round trips, so a node needs some thousand files in its calls to fill a fast link.
func (s *Service) Drain(ctx context.Context, files []ids.FileInfo) (failed []ids.FileInfo) {
	var failures failureList
	var running sync.WaitGroup
	for page := range slices.Chunk(files, maxBatchFiles) {
		if s.waitForThrottle(ctx, len(page)) != nil {
			failures.addFiles(page...)
			continue
		}
		locations, err := s.runQuery(ctx, queryOptions{mode: modePin, keys: getKeys(page)})
		if err != nil {
			failures.addFiles(page...)
			continue
		}
		startBatches := func(isSelected func(*location) bool, source batchSource) {
			for _, batch := range splitBatches(selectFiles(page, locations, isSelected)) {
				if s.drainBatches.Acquire(ctx, 1) != nil {
					failures.addFiles(batch...)
					continue
				}
				running.Go(func() { failures.addFiles(s.drainBatch(ctx, batch, source)...) })
			}
		}
		// Pages take turns. If their batches alternated, none would be complete before nearly all are.
		if s.drainTurn.Acquire(ctx, 1) != nil {
			failures.addFiles(page...)
			continue
		}
		startBatches(func(found *location) bool { return found.holderCount == 0 }, s.pullFromPeer)
		startBatches(func(found *location) bool { return found.holderCount > 0 && !found.isDurable() }, s.pullFromSite)
		s.drainTurn.Release(1)
	}
	running.Wait()
	return s.dropAcceptedLosses(ctx, failures.files)
}

// waitForThrottle admits its callers in order.
func (s *Service) waitForThrottle(ctx context.Context, fileCount int) error {
	if err := s.throttleTurn.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.throttleTurn.Release(1)
	for {
		delay := s.options.Throttle.ReserveFiles(time.Now(), fileCount)
		if delay == 0 {
			return nil
		}
		if err := ctxtime.Sleep(ctx, delay); err != nil {
			return err
		}
	}
}

// drainBatch releases one unit of drainBatches, and returns the failed files.
func (s *Service) drainBatch(ctx context.Context, batch []ids.FileInfo, source batchSource) (failed []ids.FileInfo) {
	others := s.drainClaims.runClaimed(ctx, batch, func(claimed []ids.FileInfo) {
		defer s.drainBatches.Release(1)
		// The wait for drainBatches may have outlasted another batch with the same files.
		epoch := s.options.GetEpoch()
		claimed = slices.DeleteFunc(slices.Clone(claimed), func(file ids.FileInfo) bool {
			_, isFound := s.sitePins.getSize(file.Key, epoch)
			return isFound
		})
		if len(claimed) > 0 {
			failed = s.copyBatchToSite(ctx, claimed, source)
		}
	})
	unpinned, _ := s.findUnpinned(ctx, others)
	return append(failed, unpinned...)
}

// batchSource is a chunkSource for several reads.
type batchSource func(context.Context, []*chunkRead) error

func (source batchSource) readChunk(ctx context.Context, read *chunkRead) error {
	return source(ctx, []*chunkRead{read})
}

func (s *Service) pullFromPeer(ctx context.Context, reads []*chunkRead) error {
	return s.tryPartners(ctx, func(partner ids.NodeID) error {
		reply, err := s.backlog.Pull(ctx, partner, encodeReads(transport.ChannelBulkBacklog, reads))
		if err != nil {
			return err
		}
		err = decodeChunks(reply, reads)
		for _, read := range reads {
			if read.answer == answerAbsent {
				s.recordLoss(ctx, read.key, lossOwed)
			}
		}
		return err
	})
}

func (s *Service) pullFromSite(ctx context.Context, reads []*chunkRead) error {
	s.readFromSite(ctx, transport.ChannelBulkBacklog, reads)
	return nil
}

// copyBatchToSite writes a batch of splitBatches to this site at backlog priority, and returns the failed files.
func (s *Service) copyBatchToSite(ctx context.Context, batch []ids.FileInfo, source batchSource) []ids.FileInfo {
	if file := batch[0]; file.Size > pack.ChunkSize {
		err := s.copyLargeFile(ctx, file, source.readChunk, func() transfer.Sink {
			return newVerifyingSink(file.Key, s.openSiteStream(transport.ChannelBulkBacklog, file.Key))
		})
		if err != nil {
			return batch
		}
		return nil
	}
	reads := newFirstChunkReads(batch)
	if source(ctx, reads) != nil {
		return batch
	}
	var failures failureList
	var writing sync.WaitGroup
	for index, read := range reads {
		cost := min(max(int64(len(read.data)), minWriteCost), maxDrainWriteBytes)
		if !read.answer.isHeld() || sha256.Sum256(read.data) != read.key.GetHash() || s.drainWrites.Acquire(ctx, cost) != nil {
			failures.addFiles(batch[index])
			continue
		}
		writing.Add(1)
		s.startSiteWrite(transport.ChannelBulkBacklog, read.key, read.data, func(_ bool, err error) {
			if err != nil {
				failures.addFiles(batch[index])
			}
			writing.Done()
		}, func() { s.drainWrites.Release(cost) })
	}
	writing.Wait()
	return failures.files
}
