package blob

// This file holds the rules for requests that cross a change of placement. A node refuses a write, a pin
// or a negative answer if the file's group has changed since the sender's version. The sender then waits
// for the new placement and starts again.

import (
	"context"
	"errors"
	"time"

	"serafin.example/store/internal/ctxtime"
	"serafin.example/store/internal/ids"
	"serafin.example/store/internal/placement"
	"serafin.example/store/internal/transfer"
	"serafin.example/store/internal/transport"
	"serafin.example/store/internal/wakeup"
)

const (
	// placementTimeout bounds the repetitions of one write or query.
	placementTimeout = 2 * time.Second
	// placementPollInterval is about the time that a new site map needs to reach all nodes.
	placementPollInterval = 5 * time.Millisecond
)

// errPlacementChanged is the result of a write that is on the node's disk, but does not count for a quorum.
var errPlacementChanged = errors.New("the placement of the file's group has changed")

// stamp is the state of the site map under which a sender writes or pins.
type stamp struct{ epoch, placementVersion uint64 }

func (s *Service) getStamp() (stamp, *placement.Files) {
	epoch, files := s.options.GetEpoch(), s.options.GetPlacement()
	return stamp{epoch, files.Version}, files
}

func (s *Service) getFileNodes(group ids.FileGroup) []ids.NodeID {
	return s.options.GetPlacement().Groups[group].Nodes
}

// NotifyPlacementChanged starts the work that a new result of Options.GetPlacement requires. It does not block.
func (s *Service) NotifyPlacementChanged() {
	s.groups.wakeRepair()
	wakeup.Notify(s.placementChanged)
}

func (s *Service) hasMovedSince(group ids.FileGroup, sent stamp) bool {
	return s.options.GetPlacement().Groups[group].Version > sent.placementVersion
}

// checkPlacement takes the result of a write that has ended. Since the check comes after the file is in
// the index, a copy pass that began after this node installed a later version finds every accepted file.
func (s *Service) checkPlacement(key ids.FileKey, sent stamp, writeErr error) error {
	if writeErr == nil && s.hasMovedSince(key.GetGroup(), sent) {
		return errPlacementChanged
	}
	return writeErr
}

// checkAnswers takes the answers of a lookup that has ended, and replaces those that depend on the placement.
func (s *Service) checkAnswers(request lookup, answers []answer) []answer {
	ownVersion := s.options.GetPlacement().Version
	if ownVersion == request.placementVersion {
		return answers
	}
	for index, value := range answers {
		isRefused := (request.mode == modePin || !value.isHeld()) && s.hasMovedSince(request.keys[index].GetGroup(), request.stamp)
		if isRefused || value == answerUnknown && ownVersion < request.placementVersion {
			answers[index] = answerOtherPlacement
		}
	}
	return answers
}

// waitForPlacement returns nil once this node knows of the change for which source has refused a write.
func (s *Service) waitForPlacement(ctx context.Context, group ids.FileGroup, sent stamp, source ids.NodeID) error {
	ctx, cancel := context.WithTimeout(ctx, placementTimeout)
	defer cancel()
	for !s.hasMovedSince(group, sent) {
		if err := ctxtime.Sleep(ctx, placementPollInterval); err != nil {
			return errors.Join(errPlacementChanged, err)
		}
		if !s.hasMovedSince(group, sent) {
			s.options.RequestPlacement(source)
		}
	}
	return nil
}

// repeatWrite takes over w's reference to the data, and its call of done.
func (w *siteWrite) repeatWrite(source ids.NodeID) {
	s, outcome := w.service, w.outcome
	fail := func() {
		w.done(false, outcome.getError(w.order.length))
		w.dropReference()
	}
	err := s.startTask(func(ctx context.Context) {
		if s.waitForPlacement(ctx, w.key.GetGroup(), w.stamp, source) != nil {
			fail()
			return
		}
		// The next attempt finds the copies of this one, so only this one can tell whether the file is new.
		s.startSiteWrite(w.channel, w.key, w.data, func(_ bool, err error) { w.done(!outcome.isRenewal, err) }, w.dropReference)
	})
	if err != nil {
		fail()
	}
}

// repeatStream makes a large file durable after holder has stored and refused it. Usually enough of the
// nodes that have stored it are still in the list.
func (w *siteStream) repeatStream(ctx context.Context, holder ids.NodeID) error {
	s := w.service
	if s.waitForPlacement(ctx, w.file.Key.GetGroup(), w.stamp, holder) != nil {
		return w.outcome.getError(w.listLength)
	}
	locations, err := s.runQuery(ctx, queryOptions{mode: modePin, keys: []ids.FileKey{w.file.Key}})
	if err != nil || locations[0].isDurable() {
		return err
	}
	readChunk := func(ctx context.Context, read *chunkRead) error { return s.readFromOnlyHolder(ctx, holder, read) }
	return s.copyLargeFile(ctx, w.file, readChunk, func() transfer.Sink { return s.openSiteStream(transport.ChannelBulkStream, w.file.Key) })
}

// needsRepetition reports whether a finished query may have failed only because the placement changed.
func (q *query) needsRepetition() bool {
	for index := range q.locations {
		state := &q.locations[index]
		if q.getMissingCopyCount(state) <= 0 || q.mode != modePin && state.isAbsent() {
			continue
		}
		if state.disagreeingNode != 0 || q.service.hasMovedSince(q.keys[index].GetGroup(), q.stamp) {
			return q.repeatedFor+time.Since(q.startTime) < placementTimeout+q.arrivalWait
		}
	}
	return false
}

func (q *query) repeatQuery() {
	time.AfterFunc(placementPollInterval, func() {
		s, options, elapsed := q.service, q.queryOptions, time.Since(q.startTime)
		for index := range q.locations {
			if node := q.locations[index].disagreeingNode; node != 0 && !s.hasMovedSince(q.keys[index].GetGroup(), q.stamp) {
				s.options.RequestPlacement(node)
			}
		}
		options.isBlocking, options.arrivalWait, options.repeatedFor = false, max(options.arrivalWait-elapsed, 0), options.repeatedFor+elapsed
		s.startQuery(options, q.done)
	})
}
