package sitemap

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/failover"
	"serafin.example/store/internal/domain/storeapi"
	"serafin.example/store/internal/multiraft"
	"serafin.example/store/internal/net/transport"
)

// recoveryRequestLifetime is how long one request of the operator lasts. The command repeats it until
// the site has recovered, so that its authority ends with the command.
const recoveryRequestLifetime = 3 * time.Second

// Recovery is what a Manager needs from its node to judge disks. Only the methods with a context or an error may block.
type Recovery interface {
	// HasBootstrapMarker reports whether the node belongs to a new cluster and has never been admitted.
	HasBootstrapMarker() bool
	RemoveBootstrapMarker() error
	// FetchRosters updates Options.Members from processes, and returns those that have answered.
	FetchRosters(ctx context.Context, processes []ids.NodeID) []ids.NodeID
	// QueryDeclaration reports whether the peer site has recorded that this site is destroyed.
	QueryDeclaration(ctx context.Context, shards []ids.Shard) bool
	// FindCoverage tells how much of this site's shards the peer site holds.
	FindCoverage(ctx context.Context, shards []ids.Shard) map[ids.Shard]failover.CoverageLevel
	// FindRebuildCoverage is FindCoverage for shards without a majority, whose surviving replicas are on nodes.
	FindRebuildCoverage(ctx context.Context, nodes []ids.NodeID, shards []ids.Shard) map[ids.Shard]failover.CoverageLevel
	// CollectCoverage returns the answers on which FindCoverage rests.
	CollectCoverage(ctx context.Context, shards []ids.Shard) failover.CoverageEvidence
	// GetDiskProof, IsAnchorComplete and CompleteAnchor are the methods of rollback.Tracker.
	GetDiskProof(id ids.Shard, closedDetachNumber uint64) failover.DiskProof
	IsAnchorComplete(ids.Shard) bool
	CompleteAnchor(ids.Shard) bool
	// MarkNodeNew is called before an added node becomes a member. It has then never been a voter.
	MarkNodeNew()
	// IsDiskProvenBySite and IsDiskBehind give the verdicts of the disk counters.
	IsDiskProvenBySite() bool
	IsDiskBehind() bool
	// IsNodeDiskBehind is IsDiskBehind of any node of the site, and false while that node is disconnected.
	IsNodeDiskBehind(ids.NodeID) bool
	// HasDiskLastWrites reports whether the anchor file or a final counter shows that the disk lacks no write.
	HasDiskLastWrites() bool
	// IsPastUnknown gives NodeState.IsPastUnknown.
	IsPastUnknown() bool
	// FindPreviousRun reports whether another process has seen this node write to a disk other than its present, empty one.
	FindPreviousRun() (isFound, hasWitnessAnswered bool)
	// MarkDiskChecked is called once all replicas of the node are verified and confirmed.
	MarkDiskChecked()
	// CopyAllToQuarantine makes one copy for all groups except GroupID. A copy per group would keep the tables of every compaction in between.
	CopyAllToQuarantine(groups []multiraft.GroupID, reason string) error
	HasQuarantinedRecords() bool
	HasUnmergedData() bool
	ListIntactQuarantined(id multiraft.GroupID, generation uint64) []multiraft.Member
	// ListShardWaits describes the shards of an admitted node that have not recovered yet.
	ListShardWaits(ctx context.Context) []string
	// RestartNode is called if the node needs a new admission.
	RestartNode(reason string)
}

// IsRecoveryRequested reports whether the operator is stating that the site's missing disks will not return.
// A declaration that the site is destroyed states that too, until the node has a new map.
func (m *Manager) IsRecoveryRequested() bool {
	return m.GetRecoveryRequest() != nil || m.isDeclaredDestroyed.Load() && m.cache.getRecord() == nil
}

// GetOperatorConfirmation returns the statement of the result of GetRecoveryRequest.
func (m *Manager) GetOperatorConfirmation() failover.OperatorConfirmation {
	return m.GetRecoveryRequest().GetConfirmation()
}

// GetConfirmation returns failover.ConfirmsNothing if r is nil.
func (r *RecoveryRequest) GetConfirmation() failover.OperatorConfirmation {
	switch {
	case r != nil && !r.IsLossless:
		return failover.ConfirmsDataLoss
	case r.GetAreDisksNewest():
		return failover.ConfirmsNewestDisks
	default:
		return failover.ConfirmsNothing
	}
}

type recoveryOrder struct {
	request  *RecoveryRequest
	deadline time.Time
}

// GetRecoveryRequest returns the operator's last request, which must not be modified. It returns nil if that has
// expired, or if an observer has since found the disk of a required node to be old.
func (m *Manager) GetRecoveryRequest() *RecoveryRequest {
	order := m.recoveryOrder.Load()
	isBehind := func(node uint32) bool { return m.options.Recovery.IsNodeDiskBehind(ids.NodeID(node)) }
	if order == nil || !time.Now().Before(order.deadline) || slices.ContainsFunc(order.request.RequiredNodes, isBehind) {
		return nil
	}
	return order.request
}

// RecoveryProgress is the state of a site during `serafin site recover`.
type RecoveryProgress struct {
	Site string `json:"site"`
	// Waits is empty once the site has recovered.
	Waits []string `json:"waits"`
}

// RequestRecovery makes IsRecoveryRequested true on all nodes of the site, for recoveryRequestLifetime.
// It may be called before admission.
func (m *Manager) RequestRecovery(ctx context.Context, request *RecoveryRequest) RecoveryProgress {
	nodes, payload, replyCount := m.getSurveyedNodes(), encodeMessage(request), 0
	progress := RecoveryProgress{Site: m.self.GetSite().String(), Waits: []string{}}
	for reply := range m.callNodes(ctx, nodes, methodRequestRecovery, fullSurveyTimeout, func(ids.NodeID) []byte { return payload }) {
		var report RecoveryReport
		if err := errors.Join(reply.err, report.UnmarshalVT(reply.payload)); err == nil {
			replyCount++
		} else if m.isUp(reply.node) {
			report.Waits = []string{err.Error()}
		}
		for _, wait := range report.Waits {
			progress.Waits = append(progress.Waits, fmt.Sprintf("%s: %s", reply.node, wait))
		}
	}
	if !isMajority(replyCount, len(nodes)) {
		progress.Waits = append(progress.Waits, fmt.Sprintf("only %d of %d nodes run; start the others, on empty data directories if their disks are lost", replyCount, len(nodes)))
	}
	slices.Sort(progress.Waits)
	return progress
}

// GetAdmissionWait returns the reason why the node is not admitted yet.
func (m *Manager) GetAdmissionWait() string {
	if wait := m.admissionWait.Load(); wait != nil {
		return *wait
	}
	return errNotAdmitted.Error()
}

func (m *Manager) handleRequestRecovery(ctx context.Context, request *transport.Request) ([]byte, error) {
	order := &recoveryOrder{request: &RecoveryRequest{}, deadline: time.Now().Add(recoveryRequestLifetime)}
	if err := order.request.UnmarshalVT(request.Payload); err != nil {
		return nil, err
	}
	m.recoveryOrder.Store(order)
	m.wakeLoops()
	if !m.isAdmitted.Load() {
		return encodeMessage(&RecoveryReport{Waits: []string{m.GetAdmissionWait()}}), nil
	}
	shardWaits := m.options.Recovery.ListShardWaits(ctx)
	if len(shardWaits) > 0 && m.cache.getMap().GetSiteMode() == storeapi.ModeFenced {
		// Behind a fence the shards take the peer site for gone, and would advise declaring it destroyed.
		shardWaits = []string{fmt.Sprintf("shards cannot recover while the site is fenced; if the fence stays, run `serafin site resume %s`", m.self.GetSite())}
	}
	return encodeMessage(&RecoveryReport{Waits: append(m.listGroupWaits(), shardWaits...)}), nil
}

func (m *Manager) listGroupWaits() (waits []string) {
	current := m.cache.getMap()
	record, shards := current.record, map[string][]int{}
	if record.IsFencedForQuorums || current.pendingFence != nil {
		waits = append(waits, "the site has fenced itself")
	}
	if wait := findFileQuorumWait(current.files, m.selectLiveNodes(current.GetNodes())); wait != "" {
		waits = append(waits, wait)
	}
	for id, target := range record.iterateGroups() {
		wait := m.findGroupWait(id, target)
		switch {
		case wait == "":
		case id == GroupID:
			waits = append(waits, "the site map "+wait)
		default:
			shards[wait] = append(shards[wait], int(id))
		}
	}
	return append(waits, describeHazards("shards", shards)...)
}

const waitNoMajority = "had no majority"

// findGroupWait returns "" if this node sees nothing that keeps the group from serving.
func (m *Manager) findGroupWait(id multiraft.GroupID, target *GroupRecord) string {
	group, nodes := m.host.GetGroup(id), target.getNodes()
	switch upNodes := slices.DeleteFunc(slices.Clone(nodes), func(node ids.NodeID) bool { return !m.isUp(node) }); {
	case target.State == GroupState_GROUP_STATE_LOST || !isMajority(len(upNodes), len(target.Replicas)):
		return waitNoMajority
	case !slices.Contains(target.getTargetNodes(), m.self):
		return ""
	case group == nil || !isReplicaListed(group, target) || !group.IsVerified():
		return "had no verified replica on this node"
	case group.GetLeader() == 0:
		return "had no leader"
	default:
		return ""
	}
}

// RetireShard quarantines all replicas of a shard and replaces them by an empty group, unless the shard
// has another generation already. isOutdated means that their state is known to be an old copy. It retries until ctx ends.
func (m *Manager) RetireShard(ctx context.Context, shard ids.Shard, generation uint64, isOutdated bool) error {
	var status multiraft.GroupStatus
	if hosted := m.host.GetGroup(multiraft.GroupID(shard)); hosted != nil && hosted.GetGeneration() == generation {
		var err error
		if status, err = hosted.GetStatus(ctx); err != nil {
			return fmt.Errorf("get the voters of shard %d: %w", shard, err)
		}
	}
	return m.changeMap(ctx, fmt.Sprintf("retire shard %d", shard), func(successor *MapRecord) error {
		if group := successor.Shards[shard]; group.Generation == generation {
			if set := group.markLost(status.Voters); isOutdated && len(set.OutdatedNodes) == 0 {
				set.OutdatedNodes = convertNodes[uint32](getMemberNodes(status.Current))
			}
		}
		return nil
	})
}

// endQuorumFence reports whether it has ended a fence with CauseLostQuorums.
func (r *MapRecord) endQuorumFence() (hasChanged bool) {
	if hasChanged = r.IsFencedForQuorums; hasChanged {
		r.restoreModeBeforeFence()
	}
	return hasChanged
}
