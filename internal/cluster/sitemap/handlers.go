package sitemap

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/multiraft"
	"serafin.example/store/internal/net/transport"
)

const (
	// methodGetNodeState takes a NodeStateRequest and returns a NodeState.
	methodGetNodeState = transport.MethodSiteMapGetNodeState
	// methodGetMap returns the receiver's MapRecord.
	methodGetMap = transport.MethodSiteMapGetMap
	// methodInstallMap takes a committed MapRecord.
	methodInstallMap = transport.MethodSiteMapInstallMap
	// methodProposeMap takes a MapRecord, and succeeds only on the leader that has committed it.
	methodProposeMap = transport.MethodSiteMapProposeMap
	// methodGetReplicaStates takes a ReplicaStatesRequest and returns ReplicaStates.
	methodGetReplicaStates = transport.MethodSiteMapGetReplicaStates
	// methodGetReport takes a ReportRequest and returns a Report.
	methodGetReport = transport.MethodSiteMapGetReport
	// methodRequestRecovery returns a RecoveryReport.
	methodRequestRecovery = transport.MethodSiteMapRequestRecovery
)

// callTimeout bounds each call, each handler and each change of a Raft configuration.
const callTimeout = 2 * time.Second

// encodeMessage ignores the error of MarshalVT, which the generated code never sets for these messages.
func encodeMessage(message interface{ MarshalVT() ([]byte, error) }) []byte {
	encoded, _ := message.MarshalVT()
	return encoded
}

func (m *Manager) registerHandlers() {
	m.options.Transport.MarkOperatorMethod(methodRequestRecovery)
	m.options.Transport.Handle(methodListVersionExemptNodes, transport.ScopeCluster, m.handleListVersionExemptNodes)
	for method, handle := range map[transport.Method]func(context.Context, *transport.Request) ([]byte, error){
		methodGetNodeState:      m.handleGetNodeState,
		methodInstallFence:      m.handleInstallFence,
		methodPrepareModeChange: m.handlePrepareModeChange,
		methodGetMap:            m.handleGetMap,
		methodInstallMap:        m.handleInstallMap,
		methodProposeMap:        m.handleProposeMap,
		methodGetReplicaStates:  m.handleGetReplicaStates,
		methodGetReport:         m.handleGetReport,
		methodRequestRecovery:   m.handleRequestRecovery,
	} {
		m.options.Transport.Handle(method, transport.ScopeSite, func(request *transport.Request) {
			isStarted := m.startTask(func() {
				ctx, cancel := context.WithTimeout(m.lifetime, callTimeout)
				defer cancel()
				request.Answer(handle(ctx, request))
			})
			if !isStarted {
				request.Fail(errClosed)
			}
		})
	}
}

func (m *Manager) handleGetNodeState(ctx context.Context, request *transport.Request) ([]byte, error) {
	var query NodeStateRequest
	if err := query.UnmarshalVT(request.Payload); err != nil {
		return nil, err
	}
	expected := proto.CloneOf(m.cache.identity)
	expected.Node = uint32(request.From)
	if err := checkIdentity(query.Sender, expected); err != nil {
		return nil, fmt.Errorf("configuration of node %s does not match that of node %s: %w", request.From, m.self, err)
	}
	m.sendPendingFence(ctx, request.From)
	if query.Ballot != 0 {
		if err := m.cache.promiseBallot(query.Ballot); err != nil {
			return nil, err
		}
	}
	// The map is read last, so that it is at least as new as the ballot that its installation has set.
	ballot, storeID := m.cache.getPromisedBallot(), m.host.GetDiskState().StoreID
	record := m.cache.getRecord()
	return encodeMessage(&NodeState{
		StoreId:        storeID,
		PromisedBallot: ballot,
		BootstrapId:    record.GetBootstrapId(),
		MapVersion:     record.GetVersion(),
		IsRegistered:   record.isRegistered(m.self, storeID),
		MembersVersion: m.getRoster().Version,

		PlacementVersion:      record.GetFiles().GetVersion(),
		HasBootstrapMarker:    m.hasValidBootstrapMarker(),
		HasQuarantinedRecords: m.options.Recovery.HasQuarantinedRecords(),
		IsPastUnknown:         m.options.Recovery.IsPastUnknown(),
		GivesDiskProofs:       true,
		IsStarting:            !m.isAdmitted.Load(),
		BootstrapRank:         max(m.bootstrapRank.Load(), initialBootstrapRank),
	}), nil
}

func (m *Manager) handleGetMap(context.Context, *transport.Request) ([]byte, error) {
	record := m.cache.getRecord()
	if record == nil {
		return nil, errors.New("node has no site map")
	}
	return encodeMessage(record), nil
}

func (m *Manager) handleInstallMap(_ context.Context, request *transport.Request) ([]byte, error) {
	record, err := parseMapRecord(request.Payload, m.options.ShardCount)
	if err != nil {
		return nil, err
	}
	if current := m.cache.getRecord(); current != nil && current.BootstrapId != record.BootstrapId {
		m.hasForeignMap.Store(true)
		m.wakeLoops()
	}
	return nil, m.cache.installMap(record)
}

func (m *Manager) handleProposeMap(ctx context.Context, request *transport.Request) ([]byte, error) {
	record, err := parseMapRecord(request.Payload, m.options.ShardCount)
	if err != nil {
		return nil, err
	}
	if expected := m.cache.getRecord().GetBootstrapId(); record.BootstrapId != expected {
		return nil, fmt.Errorf("proposed site map has bootstrap id %x, expected %x", record.BootstrapId, expected)
	}
	if record.MapGroup.RestartEpoch != m.mapRestartEpoch.Load() && slices.ContainsFunc(record.Members, (*MemberRecord).GetIsDecommissioning) {
		return nil, errors.New("the first site map after a restart, which would cancel the proposed decommission, has not been committed")
	}
	return nil, m.proposeMap(ctx, request.Payload)
}

func (m *Manager) handleGetReplicaStates(ctx context.Context, request *transport.Request) ([]byte, error) {
	var query ReplicaStatesRequest
	if err := query.UnmarshalVT(request.Payload); err != nil {
		return nil, err
	}
	if !m.isAdmitted.Load() || m.reconciledVersion.Load() != query.MapVersion {
		return nil, fmt.Errorf("replicas do not match map version %#x", query.MapVersion)
	}
	reply := &ReplicaStates{Groups: map[uint32]*ReplicaState{}, HasUnmergedData: m.options.Recovery.HasUnmergedData()}
	reply.IsStopping = m.isStopping.Load()
	var err error
	if reply.DiskProofs, err = m.listDiskProofs(&query); err != nil {
		return nil, err
	}
	reply.HasShardWaits = query.IncludesShardWaits && len(m.options.Recovery.ListShardWaits(ctx)) > 0
	for _, id := range query.Groups {
		group := m.host.GetGroup(multiraft.GroupID(id))
		if group == nil {
			if state := m.describeFormerReplicas(multiraft.GroupID(id)); state != nil {
				reply.Groups[id] = state
			}
			continue
		}
		status, err := group.GetStatus(ctx)
		if err != nil {
			return nil, fmt.Errorf("get the status of group %d: %w", id, err)
		}
		reply.Groups[id] = &ReplicaState{
			Voters: convertToReplicas(status.Voters), AppliedIndex: status.AppliedIndex, RestartEpoch: status.RestartEpoch,
			Quarantined:      convertToReplicas(m.options.Recovery.ListIntactQuarantined(group.GetID(), group.GetGeneration())),
			IsCompleteLeader: status.IsLeader && group.GetID() != GroupID && m.options.GetShardTrust(ids.Shard(id)) == ShardComplete,
		}
	}
	if m.cache.getRecord().Version != query.MapVersion {
		return nil, fmt.Errorf("map version %#x is obsolete", query.MapVersion)
	}
	return encodeMessage(reply), nil
}
