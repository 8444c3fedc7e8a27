package blob

import (
	"context"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
)

// FindAbsentForDeclaration is FindAbsent for owed files that the operator has given up. It does not wait for one member that is down.
func (r *Resolver) FindAbsentForDeclaration(ctx context.Context, files []ids.FileInfo) (absent []ids.FileInfo, err error) {
	locations, err := r.quorum.runQuery(ctx, queryOptions{mode: modeVerify, keys: getKeys(files)})
	if err != nil {
		return nil, err
	}
	for index, file := range files {
		found := &locations[index]
		if found.holderCount > 0 {
			continue
		}
		order := r.quorum.selector.orderNodes(r.options.GetPlacement().Groups[file.Key.GetGroup()].GetMembers())
		isAbsent := found.isAbsent() || found.isAbsentFromLiveNodes(order.upCount)
		if downNodes := order.nodes[order.upCount:order.length]; !isAbsent && len(downNodes) >= writeQuorum {
			return nil, problem.Unavailablef(problem.ReasonNoQuorum,
				"nodes %v are down and may hold owed files; start one, or remove them with `serafin node decommission --confirm-data-loss`", downNodes)
		}
		if !isAbsent || r.Coverage.mayHaveMisplacedCopy(ctx, file.Key) {
			return nil, newNoAnswerError(file.Key)
		}
		absent = append(absent, file)
	}
	return absent, nil
}
