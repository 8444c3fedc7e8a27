package backup

import (
	"cmp"
	"context"

	"google.golang.org/protobuf/proto"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/cli/backup/repository"
	"serafin.example/store/internal/domain/custody"
)

// listPolicyPrefixes selects, for a single envelope, its holds and the policy of its tenant, of which an alias may hold a part.
func (c *catalog) listPolicyPrefixes(ctx context.Context, selection Selection) (prefixes [][]byte, _ error) {
	if prefix := selection.getKeyPrefix(); len(selection.EnvelopeIDs) == 0 && prefix == nil {
		return [][]byte{nil}, nil
	} else if len(selection.EnvelopeIDs) == 0 {
		alias := ids.NewEnvelopeKey(ids.Tenant(prefix).GetAlias(), ids.EnvelopeID{})
		return [][]byte{prefix, alias[:]}, nil
	}
	isListed := map[ids.EnvelopeKey]bool{}
	for _, id := range selection.EnvelopeIDs {
		entry, err := c.inventory.FindEntry(ctx, id)
		if err != nil {
			return nil, err
		}
		tenant := entry.Key.GetTenant()
		for _, subject := range []ids.EnvelopeKey{ids.NewEnvelopeKey(tenant, ids.EnvelopeID{}), ids.NewEnvelopeKey(tenant.GetAlias(), ids.EnvelopeID{}), entry.Key} {
			if !isListed[subject] {
				prefixes, isListed[subject] = append(prefixes, subject[:]), true
			}
		}
	}
	return prefixes, nil
}

// visitPolicies calls visit concurrently with the join of each selected policy's intact objects, and with any error or damage.
func (c *catalog) visitPolicies(ctx context.Context, selection Selection, visit func(context.Context, ids.EnvelopeKey, *custody.Policy, error) error) error {
	prefixes, err := c.listPolicyPrefixes(ctx, selection)
	for _, prefix := range prefixes {
		if err == nil {
			err = visitConcurrently(ctx, c.Concurrency, c.inventory.ListPolicies(ctx, prefix), func(ctx context.Context, entry repository.PolicyEntry) error {
				policy, err := c.Repository.ReadListedPolicy(ctx, entry)
				err = c.inventory.IgnoreDamageOfPurgedPolicy(ctx, entry.Subject, err)
				return visit(ctx, entry.Subject, policy, cmp.Or(err, entry.MissingErr, c.checkExtraObjects(entry.Discrepancy)))
			})
		}
	}
	return err
}

func (c *catalog) verifyPolicies(ctx context.Context, selection Selection) error {
	return c.visitPolicies(ctx, selection, func(_ context.Context, _ ids.EnvelopeKey, _ *custody.Policy, err error) error {
		return c.reportDamage(err)
	})
}

// copyPolicy takes the policy that a scan of site has listed.
func (c *envelopeCopier) copyPolicy(ctx context.Context, site ids.Site, subject ids.EnvelopeKey, live *custody.Policy) error {
	mutex := &c.policyMutexes[int(subject[0]^subject.GetID().Digest[0])%len(c.policyMutexes)]
	mutex.Lock()
	defer mutex.Unlock()
	updated, _ := c.storedPolicies.Get(subject)
	if updated != nil && proto.Equal(updated, custody.UpdateBackup(updated, live)) {
		return nil
	}
	entry, isChanged, err := c.Repository.UpdatePolicy(ctx, subject, func(stored *custody.Policy) *custody.Policy {
		if joined := custody.Join(stored, live); len(live.ListInactive(joined)) > 0 {
			// Either the cluster has lost a release, or live is older than stored. Without an answer, the hold stays.
			if current, err := c.Cluster.ReadPolicy(ctx, site, subject); err == nil {
				live = custody.Join(live, current)
			}
		}
		updated = custody.UpdateBackup(stored, live)
		return updated
	}, c.isRepair)
	if err != nil {
		return suggestRepair(err)
	}
	c.recorder.RecordPolicy(entry)
	if c.storedPolicies.Add(subject, updated); isChanged {
		c.progress.countOutcome(OutcomePolicies)
	}
	return nil
}
