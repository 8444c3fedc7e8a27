package sitemap

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"serafin.example/store/internal/base/ids"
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

const reasonUnregistered = "the site map lists another disk for this node"

var errNotAdmitted = errors.New("not admitted yet")

// admission is the state of a node between its start and its first vote.
type admission struct {
	*Manager
	startTime time.Time
	isDiskNew bool
}

// waitForAdmission returns once the cached map lists this node's disk.
func (m *Manager) waitForAdmission(ctx context.Context) (isDiskNew bool, err error) {
	attempt := &admission{Manager: m, startTime: time.Now()}
	// An unregistered disk is empty or obsolete. It gets its new store id before a ballot can record the old one.
	if m.options.Recovery.HasBootstrapMarker() && len(m.host.ListGroups()) == 0 {
		attempt.isDiskNew = true
	} else if !m.cache.getRecord().isRegistered(m.self, m.host.GetDiskState().StoreID) {
		if err := attempt.resetDisk(reasonUnregistered); err != nil {
			return false, err
		}
	}
	m.registerHandlers()
	wake, lastLogTime := m.newWakeChannel(), attempt.startTime
	for {
		err := attempt.requestAdmission(ctx)
		if !errors.Is(err, errNotAdmitted) {
			return attempt.isDiskNew, err
		}
		if m.options.ReadOnlyMarkerPath != "" && m.cache.getRecord() == nil {
			err = fmt.Errorf("if this is the first start of a new cluster, make the directory of %s writable on every node, and restart them; otherwise: %w", m.options.ReadOnlyMarkerPath, err)
		}
		m.admissionWait.Store(new(err.Error()))
		if time.Since(lastLogTime) >= admissionLogInterval {
			m.logger.Warn("waiting for admission to the site", "reason", err)
			lastLogTime = time.Now()
		}
		if !waitForWake(ctx, wake, m.getSurveyInterval()) {
			return false, fmt.Errorf("%w: %w", ctx.Err(), err)
		}
	}
}

func (m *Manager) getSurveyInterval() time.Duration {
	return time.Duration(len(m.getSurveyedNodes())) * surveyIntervalPerNode
}

// resetDisk moves all replicas of shards to the quarantine, and gives the disk a new store id.
func (a *admission) resetDisk(reason string) error {
	groups := a.host.ListGroups()
	if len(groups) > 0 {
		a.logger.Warn("quarantining this disk's replicas and rejoining as an empty disk", "reason", reason, "replica_count", len(groups))
	}
	if err := a.options.Recovery.CopyAllToQuarantine(groups, reason); err != nil {
		return err
	}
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
		if err := errors.Join(a.resetDisk("the other nodes follow another bootstrap of the site"), a.cache.discardMap()); err != nil {
			return err
		}
		return errNotAdmitted
	}
	replies = replies.selectBootstrap(bootstrapID)
	if replies.hasAbandonedMap(a.self) {
		if err := a.replaceAbandonedMap(ctx, replies); err != nil {
			return fmt.Errorf("%w: the site was restored to a state before this disk's site map: %w", errNotAdmitted, err)
		}
		return errNotAdmitted
	}
	if err := a.installNewestMap(ctx, replies); err != nil {
		return fmt.Errorf("%w: %w", errNotAdmitted, err)
	}
	newest := a.cache.getRecord()
	if newest != nil && newest.findMember(a.self) == nil && findNode(newest.Invited, a.self) == nil {
		return fmt.Errorf("%w: %w", errNotAdmitted, a.restoreMembership(ctx, newest, replies))
	}
	if !slices.Equal(surveyedNodes, a.getSurveyedNodes()) {
		return fmt.Errorf("%w: the members have changed since the survey began", errNotAdmitted)
	}

	a.isDeclaredDestroyed.Store(newest == nil && a.needsDeclaration(replies) && a.options.Recovery.QueryDeclaration(ctx, a.listShards()))
	disk := a.host.GetDiskState()
	switch decideAdmission(admissionInput{
		self: a.self, disk: disk, isDiskNew: a.isDiskNew, newest: newest, survey: replies, hasWaitExpired: hasWaitExpired,
		isRecoveryRequested: a.IsRecoveryRequested(),
	}) {
	case admissionAdmit:
		return nil
	case admissionResetDisk:
		if err := a.resetDisk(reasonUnregistered); err != nil {
			return err
		}
		return errNotAdmitted
	case admissionRegister:
		if hasRunBefore, _ := a.options.Recovery.FindPreviousRun(); findNode(newest.GetInvited(), a.self) != nil && !hasRunBefore {
			a.options.Recovery.MarkNodeNew()
		}
		if err := a.registerOrRecover(ctx, replies); err != nil {
			a.updateBootstrapRank(ctx, replies)
			return fmt.Errorf("%w: %w", errNotAdmitted, errors.Join(err, surveyErr))
		}
		return nil
	default:
		return errors.Join(fmt.Errorf("%w: %d of %d nodes replied, and no majority has a registered disk",
			errNotAdmitted, len(replies.states), replies.nodeCount), surveyErr)
	}
}

// restoreMembership is for a node that newest does not list, and returns the reason for its wait. The site map's group
// adopts a member that a map from old disks lacks. If no replica of that group runs, the member needs a ballot of its own.
func (a *admission) restoreMembership(ctx context.Context, newest *MapRecord, replies survey) error {
	if roster := a.getRoster(); roster.Version <= newest.MembersVersion || !slices.Contains(roster.GetNodeIDs(), a.self) {
		return fmt.Errorf("node %s has not been added to its site, whose members are %v", a.self, a.cache.getMap().GetNodes())
	}
	err := fmt.Errorf("the site map is from before the addition of node %s; start the other nodes on their newest disks, or run `serafin site recover %s` if those are lost",
		a.self, a.self.GetSite())
	isRegistered := func(node ids.NodeID) bool { return replies.states[node].GetIsRegistered() }
	if a.IsRecoveryRequested() && replies.findBallotLeader() == a.self && !slices.ContainsFunc(newest.MapGroup.getNodes(), isRegistered) {
		return errors.Join(err, a.startBallot(ctx, replies))
	}
	return err
}

// replaceAbandonedMap needs a ballot, because the version of a node's map never decreases.
func (a *admission) replaceAbandonedMap(ctx context.Context, replies survey) error {
	if !replies.allowsBallot(a.IsRecoveryRequested()) {
		return fmt.Errorf("a new site map %s", a.describeMissingReplies(replies))
	}
	holder, _ := replies.findNewestMap()
	newest, err := a.fetchMap(ctx, holder)
	if err == nil && !a.isDiskNew && !newest.isRegistered(a.self, a.host.GetDiskState().StoreID) {
		err = a.resetDisk(reasonUnregistered)
	}
	if err != nil {
		return err
	}
	return a.startBallot(ctx, replies)
}

// registerOrRecover returns nil once the cached map lists this node's disk. It bootstraps the site
// or re-creates the site map's group if that is necessary and this node's turn.
func (m *Manager) registerOrRecover(ctx context.Context, replies survey) error {
	newest := m.cache.getRecord()
	if slices.Contains(newest.GetRemovedNodes(), uint32(m.self)) {
		return fmt.Errorf("node %s was decommissioned", m.self)
	}
	if replies.allowsBallot(m.IsRecoveryRequested()) && replies.findBallotLeader() == m.self && m.isBallotRequired(ctx, newest, replies) {
		return m.startBallot(ctx, replies)
	}
	storeID := m.host.GetDiskState().StoreID
	if newest.isRegistered(m.self, storeID) {
		return nil
	}
	if newest == nil && replies.allowsBallot(m.IsRecoveryRequested()) {
		return fmt.Errorf("node %s has not bootstrapped the site yet, and reports the reason in its log and its answers", replies.findBallotLeader())
	}
	if newest == nil {
		return fmt.Errorf("no node has a site map; a bootstrap %s", m.describeMissingReplies(replies))
	}
	successor := newest.newSuccessor()
	successor.replaceStores(map[ids.NodeID]uint64{m.self: storeID})
	if err := m.commitMap(ctx, successor); err != nil {
		return fmt.Errorf("register the empty disk (if the site map has lost its majority, recovery %s): %w", m.describeMissingReplies(replies), err)
	}
	m.logger.Info("registered an empty disk", "store_id", storeID)
	return nil
}
