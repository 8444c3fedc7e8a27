package blob

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/syncutil"
)

const (
	// lossExchangeTimeout bounds the delay of the answer that first reports a loss.
	lossExchangeTimeout = 500 * time.Millisecond
	// lossPullInterval is the period at which a node that has missed an announcement may learn of it.
	lossPullInterval = 5 * time.Second
	// referenceCheckCount is the number of losses per call of checkReferences for which the shards are asked.
	referenceCheckCount = 512
)

// SuspectFiles tells which referenced files this site may not hold: those of uncovered groups, and those that
// a node of either site has missed. A step or a receipt of an envelope with such a file needs a Check.
type SuspectFiles struct {
	service *Service
	// isInformed is set once this node has asked the other nodes for their losses.
	isInformed atomic.Bool
	// records is nil until RunComparisons is called.
	records atomic.Pointer[Records]
	// announcementMutex makes a caller wait for a running announcement, which may include its files.
	announcementMutex syncutil.ChannelMutex
}

// HasAny is false if IsDoubtful is false for every file. It is fast.
func (d *SuspectFiles) HasAny() bool {
	s := d.service
	return (!d.isInformed.Load() || s.Coverage.gate.view.Load().uncoveredCount > 0) || !s.cleanup.losses.isEmpty()
}

// IsDoubtful does not block.
func (d *SuspectFiles) IsDoubtful(file ids.FileInfo) bool {
	s, key := d.service, file.Key
	return (!d.isInformed.Load() || !s.Coverage.gate.view.Load().covered.hasGroup(key.GetGroup())) || s.cleanup.losses.mayBeLost(key)
}

// announceLosses tells the live nodes of both sites of the files that this node has newly missed.
func (d *SuspectFiles) announceLosses(ctx context.Context) {
	s := d.service
	d.announcementMutex.Lock()
	defer d.announcementMutex.Unlock()
	if keys := s.cleanup.losses.takeUnannounced(); len(keys) > 0 {
		callLiveNodes(context.WithoutCancel(ctx), s.environment, d.addPartner(s.options.GetSiteNodes()), methodExchangeLosses, lossExchangeTimeout, ids.JoinFileKeys(keys))
	}
}

func (d *SuspectFiles) addPartner(nodes []ids.NodeID) []ids.NodeID {
	if partner, err := d.service.selector.selectPartner(nil); err == nil {
		return append(slices.Clip(nodes), partner)
	}
	return nodes
}

// serveExchange takes the keys of an announcement, or answers an empty payload with the encoded table.
func (d *SuspectFiles) serveExchange(ctx context.Context, from ids.NodeID, payload []byte) ([]byte, error) {
	s := d.service
	if len(payload) == 0 {
		return encodeLosses(s.cleanup.losses.getLosses()), nil
	}
	announced := map[ids.FileKey]loss{}
	for _, key := range ids.SplitFileKeySet(payload) {
		announced[key] = loss{kind: lossSuspected}
	}
	if d.addReportedLosses(from, announced); s.isPeer(from) {
		callLiveNodes(ctx, s.environment, s.options.GetSiteNodes(), methodExchangeLosses, lossExchangeTimeout, payload)
	}
	return nil, s.cleanup.losses.saveLosses()
}

// addReportedLosses takes over an operator's acceptance only inside a site.
func (d *SuspectFiles) addReportedLosses(from ids.NodeID, losses map[ids.FileKey]loss) {
	cleanup := &d.service.cleanup
	for key, reported := range losses {
		kind := lossSuspected
		if reported.kind == lossAccepted && !d.service.isPeer(from) {
			kind = lossAccepted
		}
		if cleanup.losses.addLoss(key, kind) {
			cleanup.lostFiles.wakeRestore()
		}
	}
}

// runPulls asks all nodes of the site for their losses once, and then a random one at a time.
func (d *SuspectFiles) runPulls(ctx context.Context) {
	for {
		nodes := d.service.options.GetSiteNodes()
		if d.isInformed.Load() && len(nodes) > 0 {
			nodes = nodes[rand.IntN(len(nodes)):][:1]
		}
		for node, reply := range callLiveNodes(ctx, d.service.environment, d.addPartner(nodes), methodExchangeLosses, lossExchangeTimeout, nil) {
			losses, _ := decodeLosses(reply) // empty after an error
			d.addReportedLosses(node, losses)
		}
		d.isInformed.Store(true)
		if clock.Sleep(ctx, lossPullInterval) != nil {
			return
		}
	}
}

// classifyDamage returns the kind of loss for each of keys, whose copies are all damaged. It assumes a reference
// unless the shards rule that out, so that the status is never in_sync with a referenced file known to be lost.
func (d *SuspectFiles) classifyDamage(ctx context.Context, keys []ids.FileKey) []lossKind {
	kinds, records := slices.Repeat([]lossKind{lossDamaged}, len(keys)), d.records.Load()
	if records == nil {
		return kinds
	}
	isReferenced, err := (*records).FindReferenced(ctx, keys)
	for index := range keys {
		if err != nil || isReferenced[index] {
			kinds[index] = lossReferenced
		}
	}
	return kinds
}

// checkReferences drops losses whose envelopes are gone, and those of an old or foreign list of lost files.
// It marks those of the catch-up and the scrub that an envelope lists.
func (d *SuspectFiles) checkReferences(ctx context.Context, records Records) {
	table := &d.service.cleanup.losses
	var keys []ids.FileKey
	losses := table.getLosses()
	for key, known := range losses {
		if len(keys) < referenceCheckCount && known.kind != lossAccepted {
			keys = append(keys, key)
		}
	}
	isReferenced, err := records.FindReferenced(ctx, keys)
	for index, key := range keys {
		switch isFoundHere := losses[key].kind == lossOwed || losses[key].kind == lossDamaged; {
		case err != nil:
		case isFoundHere && isReferenced[index]:
			table.addLoss(key, lossReferenced)
		case !isFoundHere && !isReferenced[index]:
			table.removeLoss(key)
		}
	}
}
