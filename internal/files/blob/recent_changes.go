package blob

// A node that was briefly away differs from another only in files that one of them has recently added or removed. If a
// bucket's summaries are equal without those, it needs no listing. See journal/file-repair.md.

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/files/pack"
	"serafin.example/store/internal/net/transport"
)

// compareRecentChanges takes the summaries of all buckets of group. Once this node has files, it lacks no file of source in settledBuckets.
func (r *Repairer) compareRecentChanges(ctx context.Context, source ids.NodeID, group ids.FileGroup, local, remote []*SetSummary) (files []ids.FileInfo, settledBuckets []int, err error) {
	request := &RecentRequest{Group: uint32(group)}
	var differingBuckets []int
	for index, bucket := range remote {
		if bucket.FileCount > 0 && local[index].FileCount > 0 && !bucket.hasSameFiles(local[index]) {
			request.Buckets, differingBuckets = request.Buckets|1<<index, append(differingBuckets, index)
		}
	}
	if len(differingBuckets) == 0 || !r.hasOrigins() {
		return nil, nil, nil
	}
	request.Keys = ids.JoinFileKeys(r.options.Packs.ListRecentKeys(group, request.Buckets))
	var reply RecentReply
	if err := r.callNode(ctx, source, transport.ChannelBulkBacklog, methodCompareRecent, request, &reply); err != nil {
		return nil, nil, err
	}
	if len(reply.Summaries) != len(differingBuckets) {
		return nil, nil, fmt.Errorf("node %s compared %d buckets, expected %d", source, len(reply.Summaries), len(differingBuckets))
	}
	if files, err = decodeListedFiles(source, reply.HeldKeys, reply.HeldSizes); err != nil {
		return nil, nil, err
	}
	// A write that races with the exclusion of its key makes the summaries differ, which only causes a listing.
	remainders := summarizeGroup(r.options.Packs, group, true, ids.SplitFileKeySet(slices.Concat(reply.HeldKeys, reply.AbsentKeys)))
	for position, index := range differingBuckets {
		if reply.Summaries[position].hasSameFiles(remainders[index]) {
			settledBuckets = append(settledBuckets, index)
		}
	}
	return files, settledBuckets, nil
}

func (r *LocalReplica) serveRecentComparison(payload []byte) ([]byte, error) {
	var request RecentRequest
	if err := request.UnmarshalVT(payload); err != nil {
		return nil, err
	}
	if request.Group >= ids.FileGroupCount || len(request.Keys)%ids.FileKeyLength != 0 || len(request.Keys) > pack.MaxRecentKeys*ids.FileKeyLength {
		return nil, fmt.Errorf("comparison has group %d and %d key bytes, expected a group below %d and at most %d keys", request.Group, len(request.Keys), ids.FileGroupCount, pack.MaxRecentKeys)
	}
	group, packs := ids.FileGroup(request.Group), r.options.Packs
	keys := ids.SplitFileKeySet(slices.Concat(request.Keys, ids.JoinFileKeys(packs.ListRecentKeys(group, request.Buckets))))
	var reply RecentReply
	for _, key := range keys {
		switch info, err := packs.Stat(key); {
		case err == nil:
			reply.HeldKeys, reply.HeldSizes = append(reply.HeldKeys, key[:]...), append(reply.HeldSizes, info.Size)
		case errors.Is(err, pack.ErrNotFound):
			reply.AbsentKeys = append(reply.AbsentKeys, key[:]...)
		default:
			return nil, err
		}
	}
	for index, summary := range summarizeGroup(packs, group, true, keys) {
		if request.Buckets&(1<<index) != 0 {
			reply.Summaries = append(reply.Summaries, summary)
		}
	}
	return reply.MarshalVT()
}
