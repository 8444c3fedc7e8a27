package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/cli/backup/repository"
	"serafin.example/store/internal/domain/backupapi"
	"serafin.example/store/internal/domain/custody"
)

// importPolicies only adds restrictions to the cluster, and prints a note for each one that it leaves inactive.
func (r *restore) importPolicies(ctx context.Context, cluster backupapi.Cluster) error {
	return r.visitPolicies(ctx, r.options.Selection, func(ctx context.Context, subject ids.EnvelopeKey, policy *custody.Policy, err error) error {
		if r.options.SkipsDamage {
			err = r.reportDamage(err) // policy has the intact objects.
		}
		if err != nil || policy == nil {
			return err
		}
		if policy, err = r.omitHoldsBeforePurge(ctx, subject, policy.OmitReleases()); err != nil || policy.SizeVT() == 0 {
			return err
		}
		return r.retryWhileDisksAreFull(ctx, func() error { return r.importPolicy(ctx, subject, policy, cluster) })
	})
}

// omitHoldsBeforePurge is needed because a purge deletes the releases that allowed it, often before a run has read them.
func (r *restore) omitHoldsBeforePurge(ctx context.Context, subject ids.EnvelopeKey, policy *custody.Policy) (*custody.Policy, error) {
	if subject.GetID() == (ids.EnvelopeID{}) || len(policy.Restrictions) == 0 {
		return policy, nil
	}
	entry, err := r.Repository.ReadEntry(ctx, r.source, subject)
	if err != nil || !entry.HasTombstone {
		return policy, err
	}
	record, err := r.Repository.ReadTombstone(ctx, entry)
	if errors.Is(err, repository.ErrDamaged) && r.options.SkipsDamage {
		return policy, nil
	} else if err != nil {
		return nil, err
	}
	policy.Restrictions = slices.DeleteFunc(policy.Restrictions, func(hold *custody.Restriction) bool {
		// A later hold was placed in a cluster that had lost the purge.
		isEnded := hold.PlacedRevision <= record.Tombstone.PurgeTimeUnixMicro
		if isEnded && !r.options.PurgedSince.IsZero() {
			r.printNote("Not restoring %s, because the envelope was purged after its placement.", describeRestriction(subject, policy, hold))
		}
		return isEnded
	})
	return policy, nil
}

func (r *restore) importPolicy(ctx context.Context, subject ids.EnvelopeKey, policy *custody.Policy, cluster backupapi.Cluster) error {
	sendPolicy := func(sent *custody.Policy) (*custody.Policy, error) {
		// A node of release 0.3 would pass the placements on, and an upgraded leader would wait for cluster version 6.
		if cluster.ClusterVersion < clusterversion.CorrectedRules {
			sent = sent.ConvertToLegacy()
		}
		return r.Cluster.RestorePolicy(ctx, subject, sent)
	}
	result, err := sendPolicy(policy)
	if err != nil {
		return err
	}
	if reassigned := policy.ReassignOutrankedPlacements(result, xxh3.HashString(r.source.ClusterID)); cluster.ID != r.source.ClusterID && len(reassigned.Restrictions) > 0 {
		if result, err = sendPolicy(reassigned); err != nil {
			return err
		}
	}
	// The result is empty for a purged envelope, and from release 0.3.
	if result.SizeVT() > 0 {
		for _, inactive := range policy.ListInactive(result) {
			r.printNote("Not restoring %s, because the cluster has released it.", describeRestriction(subject, policy, inactive))
		}
	}
	r.countOutcome(OutcomePolicies)
	return nil
}

func describeRestriction(subject ids.EnvelopeKey, policy *custody.Policy, r *custody.Restriction) string {
	owner := fmt.Sprint("envelope ", subject.GetID())
	if policy.TenantName != "" {
		owner = fmt.Sprintf("tenant %q", policy.TenantName)
	} else if subject.GetID() == (ids.EnvelopeID{}) {
		owner = fmt.Sprintf("tenant %x", subject.GetTenant())
	}
	return r.Describe() + " of " + owner
}
