package blob

// Repair, moves and handoff copy a derived file's appended bytes only. They make the forms of the replicas
// equal: a whole copy replaces a derived one, and copies with different bases become whole.

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"golang.org/x/sync/errgroup"

	"serafin.example/store/internal/ids"
	"serafin.example/store/internal/pack"
	"serafin.example/store/internal/transport"
)

// pullPlan holds the copies of another node that this one needs.
type pullPlan struct {
	whole, derived []pack.Copy
	// missingCount counts those of which this node has no copy in any form.
	missingCount int64
	// hasBetterForm means that this node has a whole copy where the other has a derived one.
	hasBetterForm bool
}

func planPull(remote []pack.Copy, statLocal func(ids.FileKey) (pack.Info, error)) (plan pullPlan) {
	for _, offered := range remote {
		local, err := statLocal(offered.Key)
		if err != nil {
			plan.missingCount++
		} else if !local.Form.IsDerived() && offered.Form.IsDerived() {
			plan.hasBetterForm = true
		}
		switch {
		case err == nil && (local.Form == offered.Form || !local.Form.IsDerived()):
		case offered.Form.IsDerived():
			plan.derived = append(plan.derived, offered)
		default:
			plan.whole = append(plan.whole, offered)
		}
	}
	return plan
}

// getStoredSizes gives each copy the number of bytes that a transfer of it moves.
func getStoredSizes(copies []pack.Copy) (files []ids.FileInfo) {
	for _, stored := range copies {
		files = append(files, ids.FileInfo{Key: stored.Key, Size: stored.Size - stored.Form.BaseSize})
	}
	return files
}

func (r *Repairer) pullDerived(ctx context.Context, source ids.NodeID, copies []pack.Copy) (failure error) {
	for _, batch := range splitBatches(getStoredSizes(copies)) {
		reads := newFirstChunkReads(batch)
		for _, read := range reads {
			read.acceptsDerived = true
		}
		err := runThrottled(ctx, func() error {
			err := r.quorum.readStoredBytes(ctx, source, transport.ChannelBulkBacklog, reads)
			if err == nil {
				failure = errors.Join(failure, r.storeDerivedReads(ctx, reads))
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return failure
}

func (r *Repairer) storeDerivedReads(ctx context.Context, reads []*chunkRead) error {
	// A copy counts for no quorum, so it is valid under any placement.
	sent := stamp{epoch: r.options.GetEpoch(), placementVersion: math.MaxUint64}
	var writes errgroup.Group
	for _, read := range reads {
		writes.Go(func() error {
			if !read.answer.isHeld() || !read.form.IsDerived() {
				return fmt.Errorf("the source no longer has the derived copy of file %s", read.key.GetHash())
			}
			base := read.form.GetBase(read.key).Key
			pinBase := func(epoch uint64) error {
				_, err := r.pinIfPresent(ctx, base, epoch)
				return err
			}
			// Once the copy is indexed, its source may delete its own, so a failed pin must prevent the write.
			isPresent, err := r.pinIfPresent(ctx, base, sent.epoch)
			if err != nil {
				return err
			}
			if _, err := r.options.Packs.Stat(read.key); err == nil && !isPresent {
				r.makeOwnCopyWhole(ctx, read.key, sent)
				return nil
			}
			_, err = r.local.putDerived(ctx, read.key, read.form, read.data, sent, pinBase)
			return err
		})
	}
	return writes.Wait()
}

// makeOwnCopyWhole lets this node's derived copy replace another node's, whose base is missing.
func (r *Repairer) makeOwnCopyWhole(ctx context.Context, key ids.FileKey, sent stamp) {
	own := newChunkRead(key, 0)
	own.acceptsDerived, own.skipsWhole = true, true
	if r.local.readLocal([]*chunkRead{own}); own.form.IsDerived() {
		_ = r.local.putAssembled(ctx, key, own.form, own.data, sent) // If both bases are missing, both copies stay.
	}
}

// pinIfPresent succeeds for a base that no live node has too: the appended bytes are useful again once
// it is fetched or uploaded.
func (r *Repairer) pinIfPresent(ctx context.Context, base ids.FileKey, epoch uint64) (isPresent bool, err error) {
	locations, err := r.quorum.runQuery(ctx, queryOptions{mode: modePin, keys: []ids.FileKey{base}, minEpoch: epoch})
	if err != nil {
		return false, err
	}
	if found := &locations[0]; found.holderCount == 0 && !found.isAbsent() && found.lackingCount < max(found.order.upCount, 1) {
		return false, newNoAnswerError(base)
	}
	return locations[0].holderCount > 0, nil
}

// offerCopies reports for each copy whether the replica node holds it whole or in the same form. pinAnswers
// cannot tell: they hide the form, and are negative for a derived copy whose base is lost.
func (r *Repairer) offerCopies(ctx context.Context, node ids.NodeID, copies []pack.Copy, pinAnswers []answer) (isHeld []bool, err error) {
	hasForms := r.Coverage.isEnabled()
	var reply ListReply
	if hasForms {
		if err := r.callNode(ctx, node, transport.ChannelBulkBacklog, methodOfferCopies, encodeCopies(copies), &reply); err != nil {
			return nil, err
		}
	}
	needed := ids.SplitFileKeySet(reply.Keys)
	for index, offered := range copies {
		isPinned := pinAnswers[index].isHeld() || hasForms && offered.Form.IsDerived() && pinAnswers[index] != answerUnknown
		isHeld = append(isHeld, isPinned && !slices.Contains(needed, offered.Key))
	}
	return isHeld, nil
}

// serveOffer names the copies that this node needed when the offer came, and pulls the derived ones.
func (r *Repairer) serveOffer(ctx context.Context, from ids.NodeID, payload []byte) ([]byte, error) {
	var offer ListReply
	if err := offer.UnmarshalVT(payload); err != nil {
		return nil, err
	}
	copies, err := offer.decodeCopies()
	if err != nil {
		return nil, err
	}
	plan := planPull(copies, r.options.Packs.Stat)
	ctx, cancel := context.WithTimeout(ctx, queryTimeout/2)
	defer cancel()
	_ = r.pullDerived(ctx, from, plan.derived) // The next offer finds the copies that failed.
	return encodeCopies(slices.Concat(plan.whole, plan.derived)).MarshalVT()
}
