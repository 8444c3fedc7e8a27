package blob

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/iobuffer"
	"serafin.example/store/internal/files/transfer"
	"serafin.example/store/internal/net/transport"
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
func (c *QuorumClient) acquireReadSlot(ctx context.Context, node ids.NodeID, channel transport.Channel) (release func(), err error) {
	if c.isPeer(node) && channel == transport.ChannelBulk {
		// These are fetches of first chunks, which fetchBudget limits by their size.
		return func() {}, nil
	}
	key := connectionKey{node, channel}
	found, ok := c.readSlots.Load(key)
	if !ok {
		found, _ = c.readSlots.LoadOrStore(key, semaphore.NewWeighted(maxReadsPerConnection))
	}
	slots := found.(*semaphore.Weighted)
	if !slots.TryAcquire(1) {
		if err := slots.Acquire(ctx, 1); err != nil {
			return nil, err
		}
		if c.links.IsSuspect(node) {
			slots.Release(1)
			return nil, transfer.ErrUnresponsive
		}
	}
	return func() { slots.Release(1) }, nil
}

// readFromNode sets the results of reads from one node's copies, or from its site if that is the peer site.
func (c *QuorumClient) readFromNode(ctx context.Context, node ids.NodeID, channel transport.Channel, reads []*chunkRead) error {
	for _, read := range reads {
		read.answer = answerUnknown
	}
	if node == c.self {
		c.local.readLocal(reads)
		return nil
	}
	release, err := c.acquireReadSlot(ctx, node, channel)
	if err != nil {
		return err
	}
	message := transfer.Message{Node: node, Channel: channel, Method: methodRead, Timeout: siteReadTimeout}
	if c.isPeer(node) {
		message.Timeout = peerCallTimeout
	}
	if channel == transport.ChannelBulk {
		message.Channel = transport.ChannelBulkRead
	}
	if isLiveRead(channel, reads) {
		message.LoadCounter, message.Load = c.options.Health.GetReadLoad(node), reads[0].estimateSize()
	}
	call := c.links.BeginCall(message, encodeReads(channel, reads))
	reply, err := call.WaitForReply(ctx)
	if ctx.Err() != nil && c.isPeer(node) {
		// The reply to a canceled read still uses the link.
		go func() {
			<-call.GetFinished()
			release()
		}()
	} else {
		release()
	}
	if err != nil {
		return err
	}
	if len(reads) == 1 {
		reads[0].buffer = iobuffer.NewShared(reply)
	}
	return decodeChunks(reply, reads)
}

// readFromOnlyHolder waits up to siteReadTimeout for a silent holder, since no other node can replace it.
func (c *QuorumClient) readFromOnlyHolder(ctx context.Context, holder ids.NodeID, read *chunkRead) error {
	for startTime := time.Now(); ; {
		err := c.readFromNode(ctx, holder, transport.ChannelBulkStream, []*chunkRead{read})
		if err == nil {
			return nil
		}
		if !errors.Is(err, transfer.ErrUnresponsive) || time.Since(startTime) > siteReadTimeout || clock.Sleep(ctx, transfer.CheckInterval) != nil {
			return newFileUnavailableError(read.key, err)
		}
	}
}

// readFromSite gives each read its chunk, answerAbsent if the site certainly lacks the file, or
// answerUnknown.
func (c *QuorumClient) readFromSite(ctx context.Context, channel transport.Channel, reads []*chunkRead) {
	c.readFromMembers(ctx, channel, reads)
	if slices.ContainsFunc(reads, func(read *chunkRead) bool { return !read.answer.isHeld() }) {
		c.Coverage.readMisplacedCopies(ctx, channel, reads)
	}
}

// readFromMembers tries the preferred node first, and after a miss searches the file's list.
func (c *QuorumClient) readFromMembers(ctx context.Context, channel transport.Channel, reads []*chunkRead) {
	plan := make(map[ids.NodeID][]*chunkRead, 1)
	for _, read := range reads {
		if order := c.selector.orderReadNodes(c.getFileNodes(read.key.GetGroup())); order.length > 0 {
			plan[order.nodes[0]] = append(plan[order.nodes[0]], read)
		}
	}
	var failedNodes []ids.NodeID
	for attempt := 0; len(plan) > 0; attempt++ {
		silentNodes := c.executeReads(ctx, channel, plan)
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
		locations, err := c.runQuery(ctx, queryOptions{mode: modeStat, keys: keys, excludedNodes: failedNodes})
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
func (c *QuorumClient) executeReads(ctx context.Context, channel transport.Channel, plan map[ids.NodeID][]*chunkRead) (silentNodes []ids.NodeID) {
	var mutex sync.Mutex
	var running sync.WaitGroup
	for node, reads := range plan {
		readBatch := func() {
			if err := c.readWithHedge(ctx, node, channel, reads); errors.Is(err, transfer.ErrUnresponsive) {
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
// it reads from there, and restores this site's copies in the background. If the file has just been evicted, it reads an archive.
func (d *Downloader) readLiveChunk(ctx context.Context, read *chunkRead) error {
	d.quorum.readFromSite(ctx, transport.ChannelBulkStream, []*chunkRead{read})
	if read.answer.isHeld() {
		return nil
	}
	err := d.peer.readFromPeer(ctx, transport.ChannelBulkStream, read)
	if !read.answer.isHeld() && (read.answer == answerNotHot || d.hasArchive()) {
		return d.peer.newArchiveSource().readChunk(ctx, read)
	}
	if read.answer.isHeld() && !d.wasCollected(ctx, read.key) {
		d.cleanup.lostFiles.addKey(read.key) // Cleanup may have deleted the file since the download began.
	}
	return err
}
