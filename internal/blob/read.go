package blob

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"serafin.example/store/internal/ctxtime"
	"serafin.example/store/internal/ids"
	"serafin.example/store/internal/transfer"
	"serafin.example/store/internal/transport"
)

const (
	// siteReadTimeout is the wait for a node that answers probes but whose disk does not deliver.
	siteReadTimeout = 2 * time.Second
	// maxReadsPerConnection keeps replies of up to one chunk below the transport's queue limit, at
	// which the sender would fail the call.
	maxReadsPerConnection = 24
)

type connectionKey struct {
	node    ids.NodeID
	channel transport.Channel
}

// acquireReadSlot waits until another read may be sent to node on channel.
func (s *Service) acquireReadSlot(ctx context.Context, node ids.NodeID, channel transport.Channel) (release func(), err error) {
	if s.isPeer(node) && channel == transport.ChannelBulk {
		// These are fetches of first chunks, which fetchBudget limits by their size.
		return func() {}, nil
	}
	key := connectionKey{node, channel}
	found, ok := s.readSlots.Load(key)
	if !ok {
		found, _ = s.readSlots.LoadOrStore(key, semaphore.NewWeighted(maxReadsPerConnection))
	}
	slots := found.(*semaphore.Weighted)
	if !slots.TryAcquire(1) {
		if err := slots.Acquire(ctx, 1); err != nil {
			return nil, err
		}
		if s.links.IsSuspect(node) {
			slots.Release(1)
			return nil, transfer.ErrUnresponsive
		}
	}
	return func() { slots.Release(1) }, nil
}

// readFromNode sets the results of reads from one node's disk, or from its site if that is the peer site.
func (s *Service) readFromNode(ctx context.Context, node ids.NodeID, channel transport.Channel, reads []*chunkRead) error {
	for _, read := range reads {
		read.answer = answerUnknown
	}
	if node == s.self {
		s.readLocal(reads)
		return nil
	}
	release, err := s.acquireReadSlot(ctx, node, channel)
	if err != nil {
		return err
	}
	defer release()
	message := transfer.Message{Node: node, Channel: channel, Method: methodRead, Timeout: siteReadTimeout}
	if s.isPeer(node) {
		message.Timeout = peerCallTimeout
	}
	reply, err := s.links.BeginCall(message, encodeReads(channel, reads)).WaitForReply(ctx)
	if err != nil {
		return err
	}
	return decodeChunks(reply, reads)
}

// readFromOnlyHolder waits up to siteReadTimeout for a silent holder, since no other node can replace it.
func (s *Service) readFromOnlyHolder(ctx context.Context, holder ids.NodeID, read *chunkRead) error {
	for startTime := time.Now(); ; {
		err := s.readFromNode(ctx, holder, transport.ChannelBulkStream, []*chunkRead{read})
		if err == nil {
			return nil
		}
		if !errors.Is(err, transfer.ErrUnresponsive) || time.Since(startTime) > siteReadTimeout || ctxtime.Sleep(ctx, transfer.CheckInterval) != nil {
			return newFileUnavailableError(read.key, err)
		}
	}
}

// readFromSite gives each read its chunk, answerAbsent if the site certainly lacks the file, or
// answerUnknown. It tries the preferred node first, and after a miss searches the file's list.
func (s *Service) readFromSite(ctx context.Context, channel transport.Channel, reads []*chunkRead) {
	plan := make(map[ids.NodeID][]*chunkRead, 1)
	for _, read := range reads {
		if order := s.orderNodes(s.getFileNodes(read.key.GetGroup())); order.length > 0 {
			plan[order.nodes[0]] = append(plan[order.nodes[0]], read)
		}
	}
	var failedNodes []ids.NodeID
	for attempt := 0; len(plan) > 0; attempt++ {
		silentNodes := s.executeReads(ctx, channel, plan)
		var misses []*chunkRead
		var keys []ids.FileKey
		for node, nodeReads := range plan {
			for _, read := range nodeReads {
				// A silent node stays in the search, which finds it only if it answers again.
				if read.answer == answerUnknown && !slices.Contains(silentNodes, node) && !slices.Contains(failedNodes, node) {
					failedNodes = append(failedNodes, node)
				}
				if !read.answer.isHeld() {
					read.answer, misses, keys = answerUnknown, append(misses, read), append(keys, read.key)
				}
			}
		}
		if len(misses) == 0 || attempt == maxListLength {
			return
		}
		locations, err := s.runQuery(ctx, queryOptions{mode: modeStat, keys: keys, excludedNodes: failedNodes})
		if err != nil {
			return
		}
		clear(plan)
		for index, read := range misses {
			if found := &locations[index]; found.holderCount > 0 {
				plan[found.holder] = append(plan[found.holder], read)
			} else if found.isAbsent() {
				read.answer = answerAbsent
			}
		}
	}
}

// executeReads reads from all nodes of plan in parallel, and returns the unresponsive ones. A failure
// leaves its reads unknown.
func (s *Service) executeReads(ctx context.Context, channel transport.Channel, plan map[ids.NodeID][]*chunkRead) (silentNodes []ids.NodeID) {
	var mutex sync.Mutex
	var running sync.WaitGroup
	for node, reads := range plan {
		readBatch := func() {
			if errors.Is(s.readFromNode(ctx, node, channel, reads), transfer.ErrUnresponsive) {
				mutex.Lock()
				defer mutex.Unlock()
				silentNodes = append(silentNodes, node)
			}
		}
		if len(plan) == 1 {
			readBatch()
		} else {
			running.Go(readBatch)
		}
	}
	running.Wait()
	return silentNodes
}

// readLiveChunk reads a chunk of a large file from this site. If only the peer site has a good copy
// it reads from there, and restores this site's copies in the background.
func (s *Service) readLiveChunk(ctx context.Context, read *chunkRead) error {
	s.readFromSite(ctx, transport.ChannelBulkStream, []*chunkRead{read})
	if read.answer.isHeld() {
		return nil
	}
	err := s.readFromPeer(ctx, transport.ChannelBulkStream, read)
	if read.answer.isHeld() {
		s.startFetch(ids.FileInfo{Key: read.key, Size: int64(read.answer)})
	}
	return err
}
