package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"

	"serafin.example/store/internal/base/atomicfile"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/cluster/config"
	"serafin.example/store/internal/cluster/coverage"
	"serafin.example/store/internal/cluster/rollback"
	"serafin.example/store/internal/domain/failover"
	"serafin.example/store/internal/multiraft"
	"serafin.example/store/internal/records/shard"
	"serafin.example/store/internal/recovery/quarantine"
)

// ErrRestartNeeded is the error of Run if the node has stopped in order to be admitted to its site again.
var ErrRestartNeeded = errors.New("the node must be admitted to its site again")

// diskRecovery implements sitemap.Recovery.
type diskRecovery struct{ *node }

func (r diskRecovery) getMarkerPath() string {
	return filepath.Join(r.process.Directory, config.BootstrapMarkerFileName)
}

// HasBootstrapMarker ignores a marker that cannot be removed, because it would make every empty disk look new.
func (r diskRecovery) HasBootstrapMarker() bool {
	_, err := r.environment.FS.Stat(r.getMarkerPath())
	return err == nil && r.environment.IsWritable(r.process.Directory)
}

// findReadOnlyMarker returns the path of a marker that HasBootstrapMarker ignores, or "".
func (r diskRecovery) findReadOnlyMarker() string {
	if _, err := r.environment.FS.Stat(r.getMarkerPath()); err != nil || r.HasBootstrapMarker() {
		return ""
	}
	return r.getMarkerPath()
}

func (r diskRecovery) RemoveBootstrapMarker() error {
	if !r.HasBootstrapMarker() {
		return nil
	}
	if err := errors.Join(r.environment.FS.Remove(r.getMarkerPath()), atomicfile.SyncPath(r.environment.FS, r.process.Directory)); err != nil {
		return fmt.Errorf("remove the bootstrap marker: %w", err)
	}
	return nil
}

func (r diskRecovery) FetchRosters(ctx context.Context, processes []ids.NodeID) []ids.NodeID {
	return r.members.FetchRosters(ctx, r.transport, processes)
}

func (r diskRecovery) QueryDeclaration(ctx context.Context, shards []ids.Shard) bool {
	return coverage.QueryDeclaration(ctx, r.transport, r.getPeerNodes(), shards)
}

func (r diskRecovery) FindCoverage(ctx context.Context, shards []ids.Shard) map[ids.Shard]failover.CoverageLevel {
	return coverage.FindLevels(ctx, r.transport, r.getPeerNodes(), shards)
}

func (r diskRecovery) FindRebuildCoverage(ctx context.Context, nodes []ids.NodeID, shards []ids.Shard) map[ids.Shard]failover.CoverageLevel {
	return coverage.FindRebuildLevels(ctx, r.transport, nodes, r.getPeerNodes(), shards)
}

func (r diskRecovery) CollectCoverage(ctx context.Context, shards []ids.Shard) failover.CoverageEvidence {
	return coverage.CollectEvidence(ctx, r.transport, r.getPeerNodes(), shards)
}

func (r diskRecovery) GetDiskProof(id ids.Shard, closedDetachNumber uint64) failover.DiskProof {
	isDamaged := func(replica quarantine.Replica) bool {
		return replica.Group == multiraft.GroupID(id) && replica.IsDamaged
	}
	return r.evidence.GetDiskProof(id, closedDetachNumber, slices.ContainsFunc(r.quarantine.ListReplicas(), isDamaged))
}

func (r diskRecovery) IsAnchorComplete(id ids.Shard) bool { return r.evidence.IsAnchorComplete(id) }

func (r diskRecovery) CompleteAnchor(id ids.Shard) bool { return r.evidence.CompleteAnchor(id) }

func (r diskRecovery) MarkNodeNew() { r.evidence.MarkNodeNew() }

// readDetachNumber includes the logged commands, because a replica without a majority cannot learn which are committed.
func (r diskRecovery) readDetachNumber(id ids.Shard) uint64 {
	reader := multiraft.NewReplicaReader(multiraft.NewKeyScanner(r.records), multiraft.GroupID(id))
	options := shard.Options{Site: r.process.Self.GetSite(), Shard: id, ClusterID: r.process.ID, Sealer: r.keys}
	return max(shard.OpenReplicaCopy(reader, options, nil).GetHeader().GetProtocol().GetDetachNumber(), r.evidence.GetLostDetachNumber(id))
}

func (r diskRecovery) IsDiskProvenBySite() bool { return r.evidence.IsProvenBySite() }

func (r diskRecovery) IsDiskBehind() bool { return r.IsNodeDiskBehind(r.process.Self) }

func (r diskRecovery) IsNodeDiskBehind(node ids.NodeID) bool {
	return r.evidence.GetVerdict(node) == rollback.Behind
}

func (r diskRecovery) HasDiskLastWrites() bool {
	verdict, mayLackLastWrites := r.evidence.GetDiskEvidence(r.process.Self)
	return verdict != rollback.Behind && !mayLackLastWrites
}

func (r diskRecovery) IsPastUnknown() bool { return r.evidence.IsPastUnknown() }

func (r diskRecovery) FindPreviousRun() (isFound, hasWitnessAnswered bool) {
	return r.evidence.FindPreviousRun()
}

func (r diskRecovery) MarkDiskChecked() {
	r.markFilesIfDiskIsOld()
	r.evidence.MarkChecked()
}

func (r diskRecovery) CopyToQuarantine(id multiraft.GroupID, reason string) error {
	return r.directory.QuarantineReplicas([]multiraft.GroupID{id}, reason, r.evidence.MayBeOldCopy())
}

// CopyAllToQuarantine skips the site map's group, because every node has the map in its cache.
func (r diskRecovery) CopyAllToQuarantine(groups []multiraft.GroupID, reason string) error {
	// The reset that follows ends the verdicts on this disk, possibly before the first.
	if len(groups) > 0 && (r.isRestoreUndecided() || r.isDiskOld()) {
		if err := r.packs.MarkRestored(); err != nil {
			return err
		}
	}
	return r.directory.QuarantineReplicas(groups, reason, r.evidence.MayBeOldCopy())
}

func (r diskRecovery) HasQuarantinedRecords() bool {
	return r.quarantine.HasUnreadableDisk() || len(r.quarantine.ListReplicas()) > 0
}

// isQuarantined implements multiraft.Options.IsQuarantined. Damage may have destroyed a replica's identity.
func (r diskRecovery) isQuarantined(id multiraft.GroupID, generation uint64, member multiraft.Member) bool {
	return r.quarantine.HasUnreadableDisk() || slices.ContainsFunc(r.quarantine.ListReplicas(), func(replica quarantine.Replica) bool {
		return replica.Group == id && (replica.Generation == 0 || replica.Generation == generation && replica.Member == member)
	})
}

func (r diskRecovery) ListIntactQuarantined(id multiraft.GroupID, generation uint64) (members []multiraft.Member) {
	for _, replica := range r.quarantine.ListReplicas() {
		if replica.Group == id && replica.Generation == generation && r.isQuarantinedIntact(replica) {
			members = append(members, replica.Member)
		}
	}
	return members
}

func (r diskRecovery) isQuarantinedIntact(replica quarantine.Replica) bool {
	// A reset does not wait for the observers, so IsOldCopy may predate their answers.
	verdict, isFound := r.evidence.GetReplacedVerdict(replica.StoreID)
	return !replica.IsDamaged && !replica.IsOldCopy && (!isFound || verdict >= rollback.ComparedByWitness)
}

func (r diskRecovery) ListShardWaits(ctx context.Context) []string {
	if !r.liveness.IsUp(r.process.Self) { // r.shards may not exist before.
		return []string{"the node is starting its services"}
	}
	return append(r.shards.ListRecoveryWaits(ctx), r.merge.ListRecoveryWaits()...)
}

func (r diskRecovery) RestartNode(reason string) {
	slog.Warn("stopping for a new admission", "reason", reason)
	r.stop(ErrRestartNeeded)
}
