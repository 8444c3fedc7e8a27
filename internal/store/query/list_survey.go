package query

import (
	"bytes"
	"context"
	"slices"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/records/shard"
	"serafin.example/store/internal/store/shardhost"
)

// listSurveyCount counts the preview, the probes and the read.
const listSurveyCount = 3

// surveyList adds to merge the first page of each shard that answers. It may lower query.BeforePosition.
func (s *Service) surveyList(ctx context.Context, query *shard.ListQuery, merge *listMerge) {
	calls := slices.Repeat([]*shard.Call{{ListPreview: query}}, s.options.ShardCount)
	var positions [][]byte
	for id, preview := range s.options.Shards.SurveyShards(ctx, calls) {
		if positions, calls[id] = append(positions, preview.GetListPositions()...), nil; preview.GetReport() != nil {
			calls[id] = &shard.Call{IsProbe: true, Report: preview.Report}
		}
	}
	var lastPosition []byte
	if before := selectListBound(positions, merge.limit); before != nil {
		query.BeforePosition, lastPosition = before, getPrecedingPosition(before)
	}
	operations := &shard.Operations{
		Operations: []*shard.Operation{{Kind: shard.OperationKind_OPERATION_KIND_LIST, ListQuery: query}}, TimeoutMilliseconds: uint32(shardhost.SurveyShardTimeout.Milliseconds()),
	}
	for id, probeReply := range s.options.Shards.SurveyPeerShards(ctx, calls) {
		calls[id] = &shard.Call{Operations: operations, ProbeReply: probeReply}
	}
	for id, reply := range s.options.Shards.SurveyShards(ctx, calls) {
		if len(reply.GetResults()) != 1 {
			continue
		}
		if page, err := getListPage(ids.Shard(id), reply.Results[0]); err == nil {
			if len(page.LastPosition) == 0 {
				page.LastPosition = lastPosition
			}
			merge.addPage(ids.Shard(id), page)
		}
	}
	merge.sortAndTrimItems()
}

// selectListBound returns the one of positions that pageLimit+1 others precede, or nil. It sorts positions.
func selectListBound(positions [][]byte, pageLimit int) []byte {
	if len(positions) <= pageLimit+1 {
		return nil
	}
	slices.SortFunc(positions, bytes.Compare)
	return positions[pageLimit+1]
}

// getPrecedingPosition subtracts 1 from a big-endian position that is not zero.
func getPrecedingPosition(position []byte) []byte {
	preceding := bytes.Clone(position)
	for index := len(preceding) - 1; index >= 0; index-- {
		if preceding[index]--; preceding[index] != 0xff {
			break
		}
	}
	return preceding
}
