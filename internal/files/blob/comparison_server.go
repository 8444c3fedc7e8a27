package blob

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/syncutil"
	"serafin.example/store/internal/files/pack"
	"serafin.example/store/internal/net/transport"
)

// comparisonPageSize is the number of files in one GroupDifference.
const comparisonPageSize = 2048

// comparisonServer answers the comparisons of the peer site.
type comparisonServer struct{ *Service }

func decodeComparisonRequest(payload []byte) (*ComparisonRequest, error) {
	request := new(ComparisonRequest)
	if err := request.UnmarshalVT(payload); err != nil {
		return nil, err
	}
	for index, query := range request.Queries {
		hasBuckets := len(query.Summaries) == pack.BucketCount
		isValidList := len(query.ListStart) == 0 || len(query.ListStart) == ids.FileKeyLength && len(request.Queries) == 1
		if index >= ids.FileGroupCount || query.Group >= ids.FileGroupCount || !hasBuckets && len(query.Summaries) != 1 || !isValidList {
			return nil, fmt.Errorf("query %d has group %d, %d summaries and a list_start of %d bytes", index, query.Group, len(query.Summaries), len(query.ListStart))
		}
	}
	return request, nil
}

func (s comparisonServer) serveComparison(ctx context.Context, from ids.NodeID, payload []byte) ([]byte, error) {
	request, err := decodeComparisonRequest(payload)
	if err != nil {
		return nil, err
	}
	reply := &ComparisonReply{}
	for range request.Queries {
		reply.Differences = append(reply.Differences, &GroupDifference{})
	}
	if s.isPeer(from) {
		err = s.compareAtSite(ctx, request, reply)
	}
	for index := 0; index < len(request.Queries) && err == nil && !s.isPeer(from); index++ {
		err = s.compareLocally(request.Queries[index], request.IsRoutine, reply.Differences[index])
	}
	if err != nil {
		return nil, err
	}
	return reply.MarshalVT()
}

// compareAtSite merges the differences of all live members and misplaced holders of each group into reply.
func (s comparisonServer) compareAtSite(ctx context.Context, request *ComparisonRequest, reply *ComparisonReply) error {
	plan, files := map[ids.NodeID][]int{}, s.options.GetPlacement()
	misplacedHolders := s.Coverage.view.Load().misplacedHolders
	for index, query := range request.Queries {
		group := &files.Groups[query.Group]
		holders := slices.Concat(group.GetMembers(), misplacedHolders[ids.FileGroup(query.Group)])
		slices.Sort(holders)
		for _, node := range slices.Compact(holders) {
			switch {
			case s.isUp(node):
				plan[node] = append(plan[node], index)
			case isMember(group, node) && !isJoining(group, node):
				reply.Differences[index].AbsentCount++
			}
		}
	}
	var mutex sync.Mutex
	var calls errgroup.Group
	for node, indexes := range plan {
		calls.Go(func() error {
			part := &ComparisonRequest{IsRoutine: request.IsRoutine}
			for _, index := range indexes {
				part.Queries = append(part.Queries, request.Queries[index])
			}
			differences, err := callComparison(ctx, s.environment, node, part)
			mutex.Lock()
			defer mutex.Unlock()
			for position, difference := range differences {
				reply.Differences[indexes[position]].addDifference(difference)
			}
			return err
		})
	}
	return calls.Wait()
}

// callComparison returns one valid difference per query, or none and an error.
func callComparison(ctx context.Context, e *environment, node ids.NodeID, request *ComparisonRequest) ([]*GroupDifference, error) {
	var reply ComparisonReply
	if err := e.callNode(ctx, node, transport.ChannelBulkBacklog, methodCompare, request, &reply); err != nil {
		return nil, err
	}
	hasInvalidFile := func(difference *GroupDifference) bool {
		return slices.ContainsFunc(difference.Files, func(file *ListedFile) bool { return len(file.Key) != ids.FileKeyLength || file.Size < 0 })
	}
	if len(reply.Differences) != len(request.Queries) || slices.ContainsFunc(reply.Differences, hasInvalidFile) {
		return nil, fmt.Errorf("node %s listed an invalid file, or %d differences for %d queries", node, len(reply.Differences), len(request.Queries))
	}
	return reply.Differences, nil
}

// addDifference keeps the first page of the union of the files, each with its lowest age.
func (x *GroupDifference) addDifference(other *GroupDifference) {
	x.Buckets |= other.Buckets
	x.AbsentCount, x.StoreLossCount = x.AbsentCount+other.AbsentCount, x.StoreLossCount+other.StoreLossCount
	x.CollectedKeys = ids.JoinFileKeys(ids.SplitFileKeySet(append(x.CollectedKeys, other.CollectedKeys...)))
	x.Files = append(x.Files, other.Files...)
	slices.SortFunc(x.Files, func(left, right *ListedFile) int {
		return cmp.Or(bytes.Compare(left.Key, right.Key), cmp.Compare(left.AgeMilliseconds, right.AgeMilliseconds))
	})
	x.Files = slices.CompactFunc(x.Files, func(left, right *ListedFile) bool { return bytes.Equal(left.Key, right.Key) })
	x.Files = x.Files[:min(len(x.Files), comparisonPageSize)]
}

func (s comparisonServer) compareLocally(query *GroupQuery, isRoutine bool, difference *GroupDifference) error {
	group := ids.FileGroup(query.Group)
	state := s.groups.getState(group)
	isCurrent := s.groups.isCurrent(&state)
	if isRoutine && !isCurrent {
		return nil
	}
	if s.Coverage.mayHavePreviousRelease() {
		difference.StoreLossCount = 1
	}
	local := summarizeGroup(s.options.Packs, group, len(query.Summaries) > 1, ids.SplitFileKeySet(query.ExcludedKeys))
	mayLackFiles := false
	for index, summary := range local {
		// Only a current replica is expected to hold files.
		if query.Buckets&(1<<index) != 0 && !summary.hasSameFiles(query.Summaries[index]) && (summary.FileCount > 0 || isCurrent) {
			difference.Buckets |= 1 << index
			mayLackFiles = mayLackFiles || query.Summaries[index].FileCount > 0
		}
	}
	if mayLackFiles && query.RevokesCheckpoints {
		s.Coverage.dropCheckpoint(group)
		syncutil.Notify(s.Coverage.changed)
	}
	if len(query.ListStart) > 0 {
		return s.listBuckets(group, ids.FileKey(query.ListStart), difference)
	}
	if difference.Buckets != 0 && len(local) > 1 {
		difference.CollectedKeys = ids.JoinFileKeys(s.cleanup.listUnneededKeys(group))
	}
	return nil
}

// summarizeGroup returns one summary, or with hasBuckets one per bucket that leaves out the distinct keys of excluded.
func summarizeGroup(packs *pack.Store, group ids.FileGroup, hasBuckets bool, excluded []ids.FileKey) (summaries []*SetSummary) {
	if !hasBuckets {
		return []*SetSummary{newSetSummary(packs.GetGroupSummary(group))}
	}
	for _, summary := range packs.GetBucketSummaries(group, excluded...) {
		summaries = append(summaries, newSetSummary(summary))
	}
	return summaries
}

func (s comparisonServer) listBuckets(group ids.FileGroup, start ids.FileKey, difference *GroupDifference) error {
	packs := s.options.Packs
	for index := 0; index < pack.BucketCount && len(difference.Files) < comparisonPageSize; index++ {
		if difference.Buckets&(1<<index) == 0 {
			continue
		}
		first, last := pack.GetBucketRange(group, index)
		files, err := packs.ListCopies(slices.MaxFunc([]ids.FileKey{first, start}, ids.CompareFileKeys), last, comparisonPageSize-len(difference.Files))
		if err != nil {
			return err
		}
		for _, file := range files {
			listed := &ListedFile{Key: file.Key[:], Size: file.Size, AgeMilliseconds: packs.GetTime().Sub(file.UploadTime).Milliseconds()}
			difference.Files = append(difference.Files, listed)
		}
	}
	return nil
}
