package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"serafin.example/store/internal/base/atomicfile"
	"serafin.example/store/internal/base/clusterversion"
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

func (r diskRecovery) IsVerificationActive() bool {
	return r.process.ClusterVersion.IsActive(clusterversion.Recovery)
}

// TrySkipVerification guards against a disk that was copied before the upgrade. Until its counter is compared, the
// node restarts at the rise of the version, and so verifies its replicas before it gets any message of an upgraded process.
func (r diskRecovery) TrySkipVerification() bool {
	return r.process.ClusterVersion.GuardRaise(clusterversion.Recovery, func() error {
		if r.isDiskCompared() {
			return nil
		}
		r.RestartNode("the cluster version has risen, and the disk may be an old copy")
		return ErrRestartNeeded
	})
}

func (r diskRecovery) isDiskCompared() bool {
	return r.evidence.GetVerdict(r.process.Self) >= rollback.ComparedByWitness
}

func (r diskRecovery) getMarkerPath() string {
	return filepath.Join(r.process.Directory, config.BootstrapMarkerFileName)
}

// HasBootstrapMarker ignores a marker that cannot be removed, because it would make every empty disk look new.
func (r diskRecovery) HasBootstrapMarker() bool {
	return unix.Access(r.getMarkerPath(), unix.F_OK) == nil && unix.Access(r.process.Directory, unix.W_OK) == nil
}

func (r diskRecovery) RemoveBootstrapMarker() error {
	if !r.HasBootstrapMarker() {
		return nil
	}
	if err := errors.Join(os.Remove(r.getMarkerPath()), atomicfile.SyncPath(vfs.Default, r.process.Directory)); err != nil {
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

// readDetachNumber includes the logged commands, because a replica without a majority cannot learn which are committed.
// At cluster version 1 an old copy may have voted, and closed a detachment without its steps. No mirror covers the shard then.
func (r diskRecovery) readDetachNumber(id ids.Shard) uint64 {
	if !r.IsVerificationActive() && r.hasQuarantinedOldCopy(id) {
		return math.MaxUint64
	}
	reader := multiraft.NewReplicaReader(multiraft.NewKeyScanner(r.records), multiraft.GroupID(id))
	options := shard.Options{Site: r.process.Self.GetSite(), Shard: id, ClusterID: r.process.ID, Sealer: r.keys}
	return max(shard.OpenReplicaCopy(reader, options, nil).GetHeader().GetProtocol().GetDetachNumber(), r.evidence.GetLostDetachNumber(id))
}

func (r diskRecovery) hasQuarantinedOldCopy(id ids.Shard) bool {
	return slices.ContainsFunc(r.quarantine.ListReplicas(), func(replica quarantine.Replica) bool {
		verdict, isFound := r.evidence.GetReplacedVerdict(replica.StoreID)
		return replica.Group == multiraft.GroupID(id) && (replica.IsOldCopy || isFound && verdict == rollback.Behind)
	})
}

func (r diskRecovery) IsDiskProvenBySite() bool { return r.evidence.IsProvenBySite() }

func (r diskRecovery) IsDiskBehind() bool {
	return r.evidence.GetVerdict(r.process.Self) == rollback.Behind
}

func (r diskRecovery) IsDiskComparisonPending() bool { return r.evidence.IsComparisonPending() }

func (r diskRecovery) HaveAllFollowersReplied() bool { return r.evidence.HaveAllFollowersReplied() }

func (r diskRecovery) ListAwaitedFollowers() []ids.NodeID { return r.evidence.ListAwaitedFollowers() }

func (r diskRecovery) HasDiskCountedWrites() bool { return r.evidence.HasCountedWrites() }

func (r diskRecovery) MarkDiskAdmitted() { r.evidence.MarkAdmitted() }

func (r diskRecovery) HasDiskLastWrites() bool {
	verdict, mayLackLastWrites := r.evidence.GetDiskEvidence(r.process.Self)
	return verdict != rollback.Behind && !mayLackLastWrites
}

func (r diskRecovery) IsPastUnknown() bool { return r.evidence.IsPastUnknown() }

func (r diskRecovery) FindPreviousRun() (isFound, hasWitnessAnswered bool) {
	return r.evidence.FindPreviousRun()
}

func (r diskRecovery) MarkDiskChecked() (isMarked bool) {
	if isMarked = r.IsVerificationActive() || r.isDiskCompared(); isMarked {
		r.evidence.MarkChecked()
	}
	return isMarked
}

func (r diskRecovery) CopyToQuarantine(id multiraft.GroupID, reason string) error {
	return r.CopyAllToQuarantine([]multiraft.GroupID{id}, reason)
}

// CopyAllToQuarantine skips the site map's group, because every node has the map in its cache.
func (r diskRecovery) CopyAllToQuarantine(groups []multiraft.GroupID, reason string) error {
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
		if replica.Group != id || replica.Generation != generation || replica.IsDamaged || replica.IsOldCopy {
			continue
		}
		// A reset does not wait for the observers, so IsOldCopy may predate their answers.
		if verdict, isFound := r.evidence.GetReplacedVerdict(replica.StoreID); !isFound || verdict >= rollback.ComparedByWitness {
			members = append(members, replica.Member)
		}
	}
	return members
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
