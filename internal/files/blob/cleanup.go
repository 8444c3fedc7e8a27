package blob

// This file holds what package gc needs from a node's replica.

import (
	"context"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/placement"
	"serafin.example/store/internal/files/pack"
	"serafin.example/store/internal/files/transfer"
	"serafin.example/store/internal/net/transport"
)

// methodWasCollected takes a file key, and returns one byte if cleanup recently deleted the file.
const methodWasCollected = transport.MethodBlobWasCollected

// cleanupState is the Service's part of file cleanup and of the scrub.
type cleanupState struct {
	collected collectedSet
	// evicted serves only the comparison between the sites. Unlike collected, it does not say that a file has ceased to exist.
	evicted   collectedSet
	lostFiles lostFileSet
	losses    lossTable

	peerCandidates peerCandidateSet
}

// listUnneededKeys returns the latest files of group whose hot copies this site does not need.
func (c *cleanupState) listUnneededKeys(group ids.FileGroup) []ids.FileKey {
	return append(c.collected.listKeys(group), c.evicted.listKeys(group)...)
}

func (s *Service) startCleanup() error {
	s.options.Transport.Handle(methodWasCollected, transport.ScopeSite, func(request *transport.Request) {
		if len(request.Payload) == ids.FileKeyLength && s.cleanup.collected.hasKey(ids.FileKey(request.Payload)) {
			request.Reply([]byte{1})
		} else {
			request.Reply()
		}
	})
	return s.Repairer.startScrub()
}

// DeleteFiles is pack.Store.DeleteFiles for files that no envelope references.
func (r *LocalReplica) DeleteFiles(keys []ids.FileKey, condition pack.DeleteCondition) (isDeleted []bool, err error) {
	return r.deleteCopies(keys, condition, &r.cleanup.collected)
}

// EvictFiles is pack.Store.DeleteFiles for files that this site's archive holds.
func (r *LocalReplica) EvictFiles(keys []ids.FileKey, condition pack.DeleteCondition) (isDeleted []bool, err error) {
	condition.IsReferenced = true
	return r.deleteCopies(keys, condition, &r.cleanup.evicted)
}

func (r *LocalReplica) deleteCopies(keys []ids.FileKey, condition pack.DeleteCondition, deleted *collectedSet) (isDeleted []bool, err error) {
	isDeleted, err = r.options.Packs.DeleteFiles(keys, condition)
	for index, key := range keys {
		r.localPins.removeFile(key)
		r.quorum.sitePins.removeFile(key)
		if err == nil && isDeleted[index] {
			deleted.addKey(key)
			continue
		}
		// The other replicas may have deleted a file that is in use again.
		for _, node := range placement.GetReplicas(r.getFileNodes(key.GetGroup())) {
			r.groups.addHint(key.GetGroup(), node)
		}
	}
	return isDeleted, err
}

// openCollected reads a file that cleanup has deleted at this site from the peer site, and does not
// store it. The sites delete at different times, so downloads that stored it would copy it back and
// forth forever. The reader is nil if the file is not such a file, or the peer site has no copy either.
func (d *Downloader) openCollected(ctx context.Context, first *chunkRead) chunkSource {
	if first.answer != answerAbsent || !d.wasCollected(ctx, first.key) {
		return nil
	}
	source := func(ctx context.Context, read *chunkRead) error {
		return d.peer.readFromPeer(ctx, transport.ChannelBulkStream, read)
	}
	if source(ctx, first) != nil || !first.answer.isHeld() {
		return nil
	}
	return source
}

func (d *Downloader) wasCollected(ctx context.Context, key ids.FileKey) bool {
	order := d.selector.orderNodes(d.getFileNodes(key.GetGroup()))
	return d.wasCollectedOn(ctx, order.nodes[:min(order.healthyCount, replicaCount)], 1, key)
}

// wasCollectedOn reports whether requiredCount of nodes confirm methodWasCollected for key.
func (d *Downloader) wasCollectedOn(ctx context.Context, nodes []ids.NodeID, requiredCount int, key ids.FileKey) bool {
	var calls []*transfer.Call
	for _, node := range nodes {
		calls = append(calls, d.links.BeginCall(transfer.Message{Node: node, Channel: transport.ChannelBulk, Method: methodWasCollected, Timeout: queryTimeout}, key[:]))
	}
	for _, call := range calls {
		if reply, err := call.WaitForReply(ctx); err == nil && len(reply) > 0 {
			if requiredCount--; requiredCount == 0 {
				return true
			}
		}
	}
	return false
}
