package backup

import (
	"context"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/custody"
)

// listPolicyPrefixes selects, for a single envelope, its holds and the policy of its tenant.
func (c *catalog) listPolicyPrefixes(ctx context.Context, selection Selection) (prefixes [][]byte, _ error) {
	if len(selection.EnvelopeIDs) == 0 {
		return [][]byte{selection.getKeyPrefix()}, nil
	}
	isListed := map[ids.EnvelopeKey]bool{}
	for _, id := range selection.EnvelopeIDs {
		entry, err := c.Repository.FindEntry(ctx, c.source, id)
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

// visitPolicies calls visit concurrently with each selected policy, or with the error of reading it.
func (c *catalog) visitPolicies(ctx context.Context, selection Selection, visit func(context.Context, ids.EnvelopeKey, *custody.Policy, error) error) error {
	prefixes, err := c.listPolicyPrefixes(ctx, selection)
	for _, prefix := range prefixes {
		if err == nil {
			err = visitConcurrently(ctx, c.Concurrency, c.Repository.ListPolicySubjects(ctx, prefix), func(ctx context.Context, subject ids.EnvelopeKey) error {
				policy, err := c.Repository.ReadPolicy(ctx, subject)
				return visit(ctx, subject, policy, err)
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
