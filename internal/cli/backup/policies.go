package backup

import (
	"cmp"
	"context"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/cli/backup/repository"
	"serafin.example/store/internal/domain/custody"
)

// listPolicyPrefixes selects, for a single envelope, its holds and the policy of its tenant.
func (c *catalog) listPolicyPrefixes(ctx context.Context, selection Selection) (prefixes [][]byte, _ error) {
	if len(selection.EnvelopeIDs) == 0 {
		return [][]byte{selection.getKeyPrefix()}, nil
	}
	isListed := map[ids.EnvelopeKey]bool{}
	for _, id := range selection.EnvelopeIDs {
		entry, err := c.inventory.FindEntry(ctx, id)
		if err != nil {
			return nil, err
		}
		for _, subject := range []ids.EnvelopeKey{ids.NewEnvelopeKey(entry.Key.GetTenant(), ids.EnvelopeID{}), entry.Key} {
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
				policy, err := c.Repository.ReadPolicy(ctx, entry.Subject)
				return visit(ctx, entry.Subject, policy, cmp.Or(err, entry.GetDamage()))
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
