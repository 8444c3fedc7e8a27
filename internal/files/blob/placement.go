package blob

// This file holds the rules for requests that cross a change of placement. A node refuses a write, a pin
// or a negative answer if the file's group has changed since the sender's version. The sender then waits
// for the new placement and starts again.

import (
	"context"
	"errors"
	"time"

	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/syncutil"
	"serafin.example/store/internal/domain/placement"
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

func (e *environment) getStamp() (stamp, *placement.Files) {
	epoch, files := e.options.GetEpoch(), e.options.GetPlacement()
	return stamp{epoch, files.Version}, files
}

func (e *environment) getFileNodes(group ids.FileGroup) []ids.NodeID {
	return e.options.GetPlacement().Groups[group].Nodes
}

// NotifyPlacementChanged starts the work that a new result of Options.GetPlacement requires. It does not block.
func (s *Service) NotifyPlacementChanged() {
	s.groups.wakeRepair()
	syncutil.Notify(s.Repairer.placementChanged)
	syncutil.Notify(s.Coverage.changed)
}

func (e *environment) hasMovedSince(group ids.FileGroup, sent stamp) bool {
	return e.options.GetPlacement().Groups[group].Version > sent.placementVersion
}

// checkPlacement takes the result of a write that has ended. Since the check comes after the file is in
// the index, a copy pass that began after this node installed a later version finds every accepted file.
func (e *environment) checkPlacement(key ids.FileKey, sent stamp, writeErr error) error {
	if writeErr == nil && e.hasMovedSince(key.GetGroup(), sent) {
		return errPlacementChanged
	}
	return writeErr
}

// checkAnswers takes the answers of a lookup that has ended, and replaces those that depend on the placement.
func (e *environment) checkAnswers(request lookup, answers []answer) []answer {
	ownVersion := e.options.GetPlacement().Version
	if ownVersion == request.placementVersion {
		return answers
	}
	for index, value := range answers {
		held, isDescription := decodeDescription(value)
		// Except for a recent upload, a copy shows that its file exists only if this node has not left the group.
		isRefused := (request.mode == modePin || !value.isHeld() && value != recentUpload.encodeAnswer()) && e.hasMovedSince(request.keys[index].GetGroup(), request.stamp)
		mayHaveLeft := isDescription && held != recentUpload && held.origin.IsConfirmed() && request.placementVersion < copyPlacementVersion
		if isRefused || (value == answerUnknown || mayHaveLeft) && ownVersion < request.placementVersion {
			answers[index] = answerOtherPlacement
		}
	}
	return answers
}

// waitForPlacement returns nil once this node knows of the change for which source has refused a write.
func (e *environment) waitForPlacement(ctx context.Context, group ids.FileGroup, sent stamp, source ids.NodeID) error {
	ctx, cancel := context.WithTimeout(ctx, placementTimeout)
	defer cancel()
	for !e.hasMovedSince(group, sent) {
		if err := clock.Sleep(ctx, placementPollInterval); err != nil {
			return errors.Join(errPlacementChanged, err)
		}
		if !e.hasMovedSince(group, sent) {
			e.options.RequestPlacement(source)
		}
	}
	return nil
}

// needsRepetition reports whether a finished query may have failed only because the placement changed.
func (q *query) needsRepetition() bool {
	for index := range q.locations {
		state := &q.locations[index]
		if q.getMissingCopyCount(state) <= 0 || q.mode != modePin && state.isAbsent() {
			continue
		}
		if state.disagreeingNode != 0 || q.quorum.hasMovedSince(q.keys[index].GetGroup(), q.stamp) {
			return q.repeatedFor+time.Since(q.startTime) < placementTimeout+q.getTimeout()-queryTimeout
		}
	}
	return false
}

func (q *query) repeatQuery() {
	time.AfterFunc(placementPollInterval, func() {
		quorum, options, elapsed := q.quorum, q.queryOptions, time.Since(q.startTime)
		for index := range q.locations {
			if node := q.locations[index].disagreeingNode; node != 0 && !quorum.hasMovedSince(q.keys[index].GetGroup(), q.stamp) {
				quorum.options.RequestPlacement(node)
			}
		}
		options.isBlocking, options.arrivalWait, options.repeatedFor = false, max(options.arrivalWait-elapsed, 0), options.repeatedFor+elapsed
		quorum.startQuery(options, q.done)
	})
}
