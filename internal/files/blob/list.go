package blob

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/files/pack"
	"serafin.example/store/internal/files/transfer"
	"serafin.example/store/internal/net/transport"
)

// maxListLimit is the number of files in one list reply.
const maxListLimit = 16384

// keyRange holds the keys with start <= key <= end.
type keyRange struct{ start, end ids.FileKey }

// getBucketRange returns the keys of the buckets first to last.
func getBucketRange(group ids.FileGroup, first, last int) (keys keyRange) {
	keys.start, _ = pack.GetBucketRange(group, first)
	_, keys.end = pack.GetBucketRange(group, last)
	return keys
}

func getGroupRange(group ids.FileGroup) keyRange { return getBucketRange(group, 0, pack.BucketCount-1) }

// skipThrough removes key and all lower keys, and reports whether any remain.
func (r *keyRange) skipThrough(key ids.FileKey) bool {
	if bytes.Compare(key[:], r.end[:]) >= 0 {
		return false
	}
	if bytes.Compare(key[:], r.start[:]) >= 0 {
		r.start = key
		for index := ids.FileKeyLength - 1; ; index-- {
			if r.start[index]++; r.start[index] != 0 {
				break
			}
		}
	}
	return true
}

func (r *LocalReplica) serveList(payload []byte) ([]byte, error) {
	var request ListRequest
	if err := request.UnmarshalVT(payload); err != nil {
		return nil, err
	}
	if len(request.Start) != ids.FileKeyLength || len(request.End) != ids.FileKeyLength || request.Limit > maxListLimit {
		return nil, fmt.Errorf("list request has key lengths %d and %d and limit %d", len(request.Start), len(request.End), request.Limit)
	}
	start := ids.FileKey(request.Start)
	// The list is as authoritative as the weaker of the answers before and after it.
	answerBefore := r.groups.getNegativeAnswer(start.GetGroup())
	files, err := r.options.Packs.List(start, ids.FileKey(request.End), int(request.Limit))
	if err != nil {
		return nil, err
	}
	reply := ListReply{NegativeAnswer: int64(min(answerBefore, r.groups.getNegativeAnswer(start.GetGroup())))}
	if r.hasMovedSince(start.GetGroup(), stamp{placementVersion: request.PlacementVersion}) {
		reply.NegativeAnswer = int64(answerOtherPlacement)
	}
	for _, file := range files {
		reply.Keys, reply.Sizes = append(reply.Keys, file.Key[:]...), append(reply.Sizes, file.Size)
	}
	return reply.MarshalVT()
}

// listFromNode returns a node's files, and its answer for the keys that it does not list
// under placementVersion.
func (c *QuorumClient) listFromNode(ctx context.Context, node ids.NodeID, keys keyRange, limit int, placementVersion uint64) ([]ids.FileInfo, answer, error) {
	var reply ListReply
	request := &ListRequest{Start: keys.start[:], End: keys.end[:], Limit: uint32(limit), PlacementVersion: placementVersion}
	if err := c.callNode(ctx, node, transport.ChannelBulkBacklog, methodList, request, &reply); err != nil {
		return nil, answerUnknown, err
	}
	files, err := decodeListedFiles(node, reply.Keys, reply.Sizes)
	if err != nil {
		return nil, answerUnknown, err
	}
	return files, answer(reply.NegativeAnswer), nil
}

func decodeListedFiles(node ids.NodeID, keys []byte, sizes []int64) ([]ids.FileInfo, error) {
	if len(keys) != len(sizes)*ids.FileKeyLength {
		return nil, fmt.Errorf("node %s listed %d key bytes for %d sizes", node, len(keys), len(sizes))
	}
	files := make([]ids.FileInfo, len(sizes))
	for index, size := range sizes {
		files[index] = ids.FileInfo{Key: ids.FileKey(keys[index*ids.FileKeyLength:]), Size: size}
	}
	return files, nil
}

// ListGroup returns, in ascending order, the first limit files of group at this site whose keys are
// above after, which may be nil. It misses no durable file, and fails if too few nodes answer.
func (c *QuorumClient) ListGroup(ctx context.Context, group ids.FileGroup, after *ids.FileKey, limit int) ([]ids.FileInfo, error) {
	return c.listGroup(ctx, group, after, limit, true)
}

// ListGroupForSeed is ListGroup, but may miss a file whose last copy is on the one member that is down. The
// comparison of the sites finds that file when the member returns.
func (c *QuorumClient) ListGroupForSeed(ctx context.Context, group ids.FileGroup, after *ids.FileKey, limit int) ([]ids.FileInfo, error) {
	return c.listGroup(ctx, group, after, limit, false)
}

func (c *QuorumClient) listGroup(ctx context.Context, group ids.FileGroup, after *ids.FileKey, limit int, needsAuthority bool) ([]ids.FileInfo, error) {
	if group >= ids.FileGroupCount || limit < 1 || limit > maxListLimit {
		return nil, fmt.Errorf("group %d is not below %d, or limit %d is not in [1, %d]", group, ids.FileGroupCount, limit, maxListLimit)
	}
	keys := getGroupRange(group)
	if after != nil && !keys.skipThrough(*after) {
		return nil, nil
	}
	// A member's answer is inconclusive while it reads a file of the group, or is briefly unresponsive.
	files, err := c.listFromMembers(ctx, keys, limit, needsAuthority)
	for failureTime := time.Now(); err != nil && time.Since(failureTime) < searchRetryTimeout; {
		if clock.Sleep(ctx, min(transfer.GetCheckDelay(failureTime), maxRetryDelay)) != nil {
			break
		}
		files, err = c.listFromMembers(ctx, keys, limit, needsAuthority)
	}
	return files, err
}

// listFromMembers asks each live member of the group of keys once.
func (c *QuorumClient) listFromMembers(ctx context.Context, keys keyRange, limit int, needsAuthority bool) ([]ids.FileInfo, error) {
	group, current := keys.start.GetGroup(), c.options.GetPlacement()
	order := c.selector.orderNodes(current.Groups[group].GetMembers())
	unlisted := answerCounts{listLength: order.length}
	var union []ids.FileInfo
	var mutex sync.Mutex
	var running sync.WaitGroup
	for _, node := range order.nodes[:order.upCount] {
		running.Go(func() {
			files, negativeAnswer, _ := c.listFromNode(ctx, node, keys, limit, current.Version)
			mutex.Lock()
			defer mutex.Unlock()
			union = append(union, files...)
			unlisted.addAnswer(node, negativeAnswer)
		})
	}
	running.Wait()
	if !unlisted.isAbsent() && (needsAuthority || !unlisted.isAbsentFromLiveNodes(order.upCount)) {
		return nil, newUnavailableError(problem.ReasonNoQuorum, fmt.Sprintf("too few nodes can list file group %d", group), ctx.Err())
	}
	slices.SortFunc(union, func(left, right ids.FileInfo) int { return bytes.Compare(left.Key[:], right.Key[:]) })
	union = slices.Compact(union)
	return union[:min(len(union), limit)], nil
}
