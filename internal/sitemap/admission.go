package sitemap

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"serafin.example/store/internal/ids"
)

const (
	// fullSurveyTimeout is how long after its start a node requires a reply from every other node.
	fullSurveyTimeout = time.Second
	// surveyIntervalPerNode bounds a waiting node to 100 queries per second at any site size.
	surveyIntervalPerNode = 10 * time.Millisecond
	admissionLogInterval  = 5 * time.Second
	// promiseTimeout allows for a slow fsync on any one of the nodes, since a ballot requires them all.
	promiseTimeout = 5 * time.Second
)

var errNotAdmitted = errors.New("not admitted yet")

// admission is the state of a node between its start and its first vote.
type admission struct {
	*Manager
	startTime time.Time
	isDiskNew bool
}

// waitForAdmission returns once the cached map lists this node's disk and the disk is not behind.
func (m *Manager) waitForAdmission(ctx context.Context) error {
	attempt := &admission{Manager: m, startTime: time.Now()}
	// An unregistered disk is empty or obsolete. It gets its new store id before a ballot can record the old one.
	if !m.cache.getRecord().isRegistered(m.self, m.host.GetDiskState().StoreID) {
		if groupCount := len(m.host.ListGroups()); groupCount > 0 {
			m.logger.Warn("the cached site map lists another disk; rejoining as an empty disk", "deleted_group_count", groupCount)
		}
		if err := attempt.resetDisk(); err != nil {
			return err
		}
	}
	m.registerHandlers()
	wake, lastLogTime := m.newWakeChannel(), attempt.startTime
	for {
		err := attempt.requestAdmission(ctx)
		if !errors.Is(err, errNotAdmitted) {
			return err
		}
		if time.Since(lastLogTime) >= admissionLogInterval {
			m.logger.Warn("waiting for admission to the site", "reason", err)
			lastLogTime = time.Now()
		}
		if !waitForWake(ctx, wake, m.getSurveyInterval()) {
			return fmt.Errorf("%w: %w", ctx.Err(), err)
		}
	}
}

func (m *Manager) getSurveyInterval() time.Duration {
	return time.Duration(len(m.getSurveyedNodes())) * surveyIntervalPerNode
}

func (a *admission) resetDisk() error {
	if err := a.host.ResetDisk(); err != nil {
		return fmt.Errorf("reset the disk of node %s: %w", a.self, err)
	}
	a.isDiskNew = true
	return nil
}

// requestAdmission makes one attempt. Its error wraps errNotAdmitted if another attempt can succeed.
func (a *admission) requestAdmission(ctx context.Context) error {
	surveyedNodes := a.getSurveyedNodes()
	replies, surveyErr := a.surveySite(ctx, 0)
	hasWaitExpired := time.Since(a.startTime) >= fullSurveyTimeout
	ownID := a.cache.getRecord().GetBootstrapId()
	bootstrapID := replies.chooseBootstrap(ownID)
	if ownID != 0 && ownID != bootstrapID {
		a.logger.Warn("the site was bootstrapped again since this disk was in use; rejoining as an empty disk")
		if err := errors.Join(a.resetDisk(), a.cache.discardMap()); err != nil {
			return err
		}
		return errNotAdmitted
	}
	replies = replies.selectBootstrap(bootstrapID)
	if err := a.installNewestMap(ctx, replies); err != nil {
		return fmt.Errorf("%w: %w", errNotAdmitted, err)
	}
	newest := a.cache.getRecord()
	if newest != nil && newest.findMember(a.self) == nil && findNode(newest.Invited, a.self) == nil {
		return fmt.Errorf("%w: node %s has not been added to its site, whose members are %v", errNotAdmitted, a.self, a.cache.getMap().GetNodes())
	}
	if !slices.Equal(surveyedNodes, a.getSurveyedNodes()) {
		return fmt.Errorf("%w: the members have changed since the survey began", errNotAdmitted)
	}

	disk := a.host.GetDiskState()
	switch decideAdmission(admissionInput{self: a.self, disk: disk, isDiskNew: a.isDiskNew, newest: newest, survey: replies, hasWaitExpired: hasWaitExpired}) {
	case admissionAdmit:
		return nil
	case admissionResetDisk:
		a.logger.Warn("the site has seen a newer state of this disk; rejoining as an empty disk", "store_id", disk.StoreID, "counter", disk.Counter)
		if err := a.resetDisk(); err != nil {
			return err
		}
		return errNotAdmitted
	case admissionRegister:
		if err := a.registerOrRecover(ctx, replies); err != nil {
			return fmt.Errorf("%w: %w", errNotAdmitted, errors.Join(err, surveyErr))
		}
		return nil
	default:
		return errors.Join(fmt.Errorf("%w: %d of %d nodes replied, and no majority has a registered disk",
			errNotAdmitted, len(replies.states), replies.nodeCount), surveyErr)
	}
}

// registerOrRecover returns nil once the cached map lists this node's disk. It bootstraps the site
// or re-creates the site map's group if that is necessary and this node's turn.
func (m *Manager) registerOrRecover(ctx context.Context, replies survey) error {
	newest := m.cache.getRecord()
	if replies.isComplete() && replies.findBallotLeader() == m.self && m.isBallotRequired(ctx, newest, replies) {
		return m.runBallot(ctx, replies.getHighestBallot()+1)
	}
	storeID := m.host.GetDiskState().StoreID
	if newest.isRegistered(m.self, storeID) {
		return nil
	}
	if newest == nil {
		return fmt.Errorf("no node has a site map; a bootstrap requires all %d nodes, and %d replied", replies.nodeCount, len(replies.states))
	}
	successor := newest.newSuccessor()
	successor.replaceStores(map[ids.NodeID]uint64{m.self: storeID})
	if err := m.commitMap(ctx, successor); err != nil {
		return fmt.Errorf("register the empty disk (if the site map has lost its majority, recovery requires all %d nodes, and %d replied): %w",
			replies.nodeCount, len(replies.states), err)
	}
	m.logger.Info("registered an empty disk", "store_id", storeID)
	return nil
}
