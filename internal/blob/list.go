package blob

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync"

	"serafin.example/store/internal/ids"
	"serafin.example/store/internal/pack"
	"serafin.example/store/internal/problem"
	"serafin.example/store/internal/transport"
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
	listCopies := r.options.Packs.ListCopies
	if request.NeedsBases {
		listCopies = r.listUsableCopies
	}
	files, err := listCopies(start, ids.FileKey(request.End), int(request.Limit))
	if err != nil {
		return nil, err
	}
	reply := encodeCopies(files)
	reply.NegativeAnswer = int64(min(answerBefore, r.groups.getNegativeAnswer(start.GetGroup())))
	if r.hasMovedSince(start.GetGroup(), stamp{placementVersion: request.PlacementVersion}) {
		reply.NegativeAnswer = int64(answerOtherPlacement)
	}
	return reply.MarshalVT()
}

// listUsableCopies omits the derived copies whose base this site certainly lacks. The peer site would wait for them in vain.
func (r *LocalReplica) listUsableCopies(start, end ids.FileKey, limit int) (usable []pack.Copy, err error) {
	for keys := (keyRange{start, end}); ; {
		pageSize := limit - len(usable)
		copies, err := r.options.Packs.ListCopies(keys.start, keys.end, pageSize)
		answers := make([]answer, len(copies))
		var derived []derivedAnswer
		for index, stored := range copies {
			if stored.Form.IsDerived() {
				derived = append(derived, derivedAnswer{stored.Key.GetGroup(), stored.Form.GetBase(stored.Key), &answers[index]})
			}
		}
		r.quorum.checkBasesExist(r.ctx, derived)
		for index, stored := range copies {
			if answers[index] != answerAbsent {
				usable = append(usable, stored)
			}
		}
		if err != nil || len(copies) < pageSize || len(usable) == limit || !keys.skipThrough(copies[len(copies)-1].Key) {
			return usable, err
		}
	}
}

func encodeCopies(copies []pack.Copy) *ListReply {
	list := new(ListReply)
	for _, stored := range copies {
		list.Keys, list.Sizes = append(list.Keys, stored.Key[:]...), append(list.Sizes, stored.Size)
		list.Forms = ids.AppendFileForm(list.Forms, stored.Form)
	}
	return list
}

func (x *ListReply) decodeCopies() (copies []pack.Copy, err error) {
	if len(x.Keys) != len(x.Sizes)*ids.FileKeyLength {
		return nil, fmt.Errorf("list has %d key bytes for %d sizes", len(x.Keys), len(x.Sizes))
	}
	copies, forms := make([]pack.Copy, len(x.Sizes)), x.Forms
	for index, size := range x.Sizes {
		if copies[index].Key, copies[index].Size = ids.FileKey(x.Keys[index*ids.FileKeyLength:]), size; len(x.Forms) == 0 {
			continue
		}
		if copies[index].Form, forms, err = ids.CutFileForm(forms); err != nil {
			return nil, err
		}
	}
	return copies, nil
}

// listFromNode returns a node's files, and its answer for the keys that it does not list.
func (c *QuorumClient) listFromNode(ctx context.Context, node ids.NodeID, keys keyRange, request *ListRequest) ([]pack.Copy, answer, error) {
	var reply ListReply
	request.Start, request.End = keys.start[:], keys.end[:]
	if err := c.callNode(ctx, node, transport.ChannelBulkBacklog, methodList, request, &reply); err != nil {
		return nil, answerUnknown, err
	}
	copies, err := reply.decodeCopies()
	if err != nil {
		return nil, answerUnknown, fmt.Errorf("node %s: %w", node, err)
	}
	return copies, answer(reply.NegativeAnswer), nil
}

// ListGroup returns, in ascending order, the first limit files of group at this site whose keys are
// above after, which may be nil. It misses no durable file, and fails if too few nodes answer.
func (c *QuorumClient) ListGroup(ctx context.Context, group ids.FileGroup, after *ids.FileKey, limit int) ([]ids.FileInfo, error) {
	if group >= ids.FileGroupCount || limit < 1 || limit > maxListLimit {
		return nil, fmt.Errorf("group %d is not below %d, or limit %d is not in [1, %d]", group, ids.FileGroupCount, limit, maxListLimit)
	}
	keys := getGroupRange(group)
	if after != nil && !keys.skipThrough(*after) {
		return nil, nil
	}
	current := c.options.GetPlacement()
	order := c.selector.orderNodes(current.Groups[group].GetMembers())
	unlisted := answerCounts{listLength: order.length}
	var union []ids.FileInfo
	var mutex sync.Mutex
	var running sync.WaitGroup
	for _, node := range order.nodes[:order.upCount] {
		running.Go(func() {
			files, negativeAnswer, _ := c.listFromNode(ctx, node, keys, &ListRequest{Limit: uint32(limit), PlacementVersion: current.Version, NeedsBases: true})
			mutex.Lock()
			defer mutex.Unlock()
			for _, file := range files {
				union = append(union, ids.FileInfo{Key: file.Key, Size: file.Size})
			}
			unlisted.addAnswer(node, negativeAnswer)
		})
	}
	running.Wait()
	if !unlisted.isAbsent() {
		return nil, newUnavailableError(problem.ReasonNoQuorum, fmt.Sprintf("too few nodes can list file group %d", group), ctx.Err())
	}
	slices.SortFunc(union, func(left, right ids.FileInfo) int { return bytes.Compare(left.Key[:], right.Key[:]) })
	union = slices.Compact(union)
	return union[:min(len(union), limit)], nil
}
