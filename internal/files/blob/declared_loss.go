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

// PromoteForDeclaration takes files without a hot copy, and pins those that a bundle of this site delivers. It reports a file as lost
// if its bundle is damaged or it has wasArchived, and returns the rest.
func (r *Resolver) PromoteForDeclaration(ctx context.Context, files []ids.FileInfo, wasArchived map[ids.FileKey]bool) (absent []ids.FileInfo, err error) {
	archived, err := r.findArchivedFiles(ctx, ids.EnvelopeKey{}, getKeys(files))
	if err != nil {
		return nil, err
	}
	var intact []ids.FileInfo
	for index, file := range files {
		switch {
		case archived[index] != nil && !archived[index].IsDamaged():
			intact = append(intact, file)
		case archived[index] == nil && !wasArchived[file.Key]:
			absent = append(absent, file)
		case r.Check(ctx, files[index:index+1]) != nil:
			r.losses.recordLoss(ctx, file.Key, lossReferenced)
			r.SuspectFiles.announceLosses(ctx)
		}
	}
	if len(intact) == 0 {
		return absent, nil
	}
	pinned := make(chan error, 1)
	r.PinFiles(intact, func(err error) { pinned <- err })
	return absent, <-pinned
}
