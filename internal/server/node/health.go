package node

import (
	"context"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/cluster/health"
	"serafin.example/store/internal/cluster/membership"
	"serafin.example/store/internal/domain/nodehealth"
	"serafin.example/store/internal/domain/storeapi"
	"serafin.example/store/internal/files/pack"
)

func (n *node) startHealthMonitor() {
	n.health = nodehealth.New(n.process.Self, n.liveness)
	n.healthMonitor = health.New(health.Options{Nodes: n.health, Transport: n.transport, Liveness: n.liveness, GetNodes: n.members.GetNodeIDs, IsDiskSlow: n.isDiskSlow.Load})
	n.healthMonitor.WatchDiskSpace(n.newSpaceCheck(pack.SpaceNearReserve))
	n.cleanups = append(n.cleanups, n.healthMonitor.Close)
}

// watchSpeed follows the start, during which a node is slow for good reasons.
func (n *node) watchSpeed() {
	n.admission.SetSchedulingDelaySource(n.transport.GetSchedulingDelay)
	n.healthMonitor.WatchSpeed(health.SpeedOptions{
		TakeSyncLatency: n.log.TakeWriteLatency, ProbeDisk: n.environment.NewDiskProbe(n.dataDirectory), ReadCPUTimes: n.environment.ReadCPUTimes,
	})
}

func (n *node) setWitnessSilent(isSilent bool) {
	n.isWitnessSilent.Store(isSilent)
	n.evidence.SetWitnessSilent(isSilent)
	n.healthMonitor.SetWitnessSilent(isSilent)
}

// healthStore adds the verdicts on degraded nodes to the answers about a node.
type healthStore struct {
	storeapi.Store
	self    ids.NodeID
	health  *nodehealth.NodeHealth
	members *membership.Directory
}

// CheckReadiness fails on a degraded node, which still serves the requests that reach it.
func (s healthStore) CheckReadiness() error {
	err := s.Store.CheckReadiness()
	if reason := s.health.GetReason(s.self); err == nil && reason != "" {
		return problem.Unavailablef(problem.ReasonDegraded, "node %s is degraded (%s); use another node", s.self, reason)
	}
	return err
}

// GetStatus implements service.Store.
func (s healthStore) GetStatus(ctx context.Context) (storeapi.Status, error) {
	status, err := s.Store.GetStatus(ctx)
	status.DegradedNodes = s.health.SelectDegraded(s.members.GetNodeIDs(s.self.GetSite()))
	status.NodesDegraded = len(status.DegradedNodes)
	return status, err
}
