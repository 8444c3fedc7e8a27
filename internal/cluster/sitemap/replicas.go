package sitemap

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"serafin.example/store/internal/multiraft"
)

// reconcileReplicas creates and deletes replicas until the host matches the cached map. That map is
// durable and never lists a deleted replica again, so after a crash it is enough to repeat the call.
func (m *Manager) reconcileReplicas() error {
	record := m.cache.getRecord()
	if record.Version == m.reconciledVersion.Load() {
		return nil
	}
	if !record.isRegistered(m.self, m.host.GetDiskState().StoreID) {
		return fmt.Errorf("site map version %#x lists another disk for node %s", record.Version, m.self)
	}
	for id, group := range record.iterateGroups() {
		if err := m.reconcileReplica(id, group); err != nil {
			return fmt.Errorf("reconcile the replica of group %d: %w", id, err)
		}
	}
	m.reconciledVersion.Store(record.Version)
	m.wakeLoops()
	return nil
}

func (m *Manager) reconcileReplica(id multiraft.GroupID, record *GroupRecord) error {
	self, isHosted := record.findHostedMember(m.self)
	if group := m.host.GetGroup(id); group != nil {
		if isReplicaListed(group, record) {
			return nil
		}
		getReason := func(restartEpoch uint64) string {
			return cmp.Or(group.GetQuarantineReason(), record.findQuarantineReason(group.GetGeneration(), restartEpoch))
		}
		if err := m.host.RemoveReplica(id, getReason); err != nil {
			return err
		}
	}
	if !isHosted {
		return nil
	}
	initialMembers := convertToMembers(record.InitialReplicas)
	if !slices.Contains(initialMembers, self) {
		initialMembers = nil
	}
	return m.host.CreateReplica(id, record.Generation, self, initialMembers)
}

func isReplicaListed(group *multiraft.Group, record *GroupRecord) bool {
	self, isHosted := record.findHostedMember(group.GetSelf().Node)
	return isHosted && group.GetSelf() == self && group.GetGeneration() == record.Generation
}

// maintainReplicas is the step of a loop.
func (m *Manager) maintainReplicas(context.Context) time.Duration {
	if err := m.reconcileReplicas(); err != nil {
		m.logger.Error("replicas do not match the site map", "error", err)
		return maxRetryDelay
	}
	return noTimeout
}

// NotifyQuarantineRequest implements multiraft.Options.OnQuarantineRequest.
func (m *Manager) NotifyQuarantineRequest() { m.wakeLoops() }

// replaceStoppedReplicas is the step of a loop. It takes the replicas that have asked for quarantine off the map.
func (m *Manager) replaceStoppedReplicas(ctx context.Context) time.Duration {
	current := m.cache.getRecord()
	var successor *MapRecord
	for group := range m.iterateHostedGroups(current) {
		if group.GetQuarantineReason() == "" {
			continue
		}
		if successor == nil {
			successor = current.newSuccessor()
		}
		successor.getGroup(group.GetID()).replaceReplicaOn(m.self)
	}
	if successor == nil {
		return noTimeout
	}
	if err := m.commitMap(ctx, successor); err != nil {
		m.logger.Debug("the replacement of a stopped replica was not committed", "error", err)
	}
	return m.getRetryDelay()
}
