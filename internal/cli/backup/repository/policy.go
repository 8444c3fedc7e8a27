package repository

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"iter"
	"strings"

	"serafin.example/store/internal/archive/objectstore"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/backupapi"
	"serafin.example/store/internal/domain/custody"
)

// The policy of a subject, which is an envelope or a tenant, is the join of its objects. A run deletes only those that
// its own object includes, so concurrent runs lose no hold.
const policiesPrefix = "policies/"

func getPolicyPrefix(subject ids.EnvelopeKey) string {
	return policiesPrefix + backupapi.FormatKey(subject) + "/"
}

// readPolicyObjects returns the join of the intact objects and all keys, also with an error that wraps ErrDamaged.
func (r *Repository) readPolicyObjects(ctx context.Context, subject ids.EnvelopeKey) (policy *custody.Policy, objectKeys []string, damage error) {
	for objectKey, err := range r.listKeys(ctx, getPolicyPrefix(subject), "") {
		if err == nil {
			err = r.readBytes(ctx, objectKey, func(encoded []byte) error {
				item := &backupapi.ScanItem{}
				if item.UnmarshalVT(encoded) != nil || string(item.EnvelopeKey) != string(subject[:]) || !item.Policy.IsValid() {
					return errors.New("it is not the policy that its name says")
				}
				policy = custody.Join(policy, item.Policy)
				return nil
			})
		}
		switch {
		case errors.Is(err, objectstore.ErrNotFound) && ctx.Err() == nil:
			return r.readPolicyObjects(ctx, subject) // A run has replaced the object since the listing.
		case errors.Is(err, ErrDamaged):
			damage = err
		case err != nil:
			return nil, nil, err
		}
		objectKeys = append(objectKeys, objectKey)
	}
	return policy, objectKeys, damage
}

// ReadPolicy returns nil for a subject without one.
func (r *Repository) ReadPolicy(ctx context.Context, subject ids.EnvelopeKey) (*custody.Policy, error) {
	policy, _, err := r.readPolicyObjects(ctx, subject)
	return policy, err
}

// JoinPolicy adds the placements and releases of live. Damaged objects are an error unless replacesDamage is set.
func (r *Repository) JoinPolicy(ctx context.Context, subject ids.EnvelopeKey, live *custody.Policy, replacesDamage bool) (isChanged, isNew bool, err error) {
	stored, objectKeys, err := r.readPolicyObjects(ctx, subject)
	if err == nil && stored.Includes(live) || err != nil && (!replacesDamage || !errors.Is(err, ErrDamaged)) {
		return false, false, err
	}
	return true, len(objectKeys) == 0, r.replacePolicyObjects(ctx, subject, custody.Join(stored, live), objectKeys)
}

func (r *Repository) replacePolicyObjects(ctx context.Context, subject ids.EnvelopeKey, policy *custody.Policy, objectKeys []string) error {
	encoded, err := (&backupapi.ScanItem{EnvelopeKey: subject[:], Policy: policy}).MarshalVT()
	if err == nil {
		err = r.putBytes(ctx, getPolicyPrefix(subject)+rand.Text(), encoded)
	}
	for _, objectKey := range objectKeys {
		if err == nil {
			err = r.eraseObjects(ctx, objectKey)
		}
	}
	return err
}

// ClearPolicy is part of pruning a purged envelope, because the name of a hold may be personal data. An empty policy remains.
func (r *Repository) ClearPolicy(ctx context.Context, subject ids.EnvelopeKey) error {
	stored, objectKeys, err := r.readPolicyObjects(ctx, subject)
	if !errors.Is(err, ErrDamaged) && stored.SizeVT() == 0 {
		return err
	}
	return r.replacePolicyObjects(ctx, subject, &custody.Policy{}, objectKeys)
}

// ListPolicySubjects yields the subjects that start with keyPrefix. It ends after an error.
func (r *Repository) ListPolicySubjects(ctx context.Context, keyPrefix []byte) iter.Seq2[ids.EnvelopeKey, error] {
	return func(yield func(ids.EnvelopeKey, error) bool) {
		var previous ids.EnvelopeKey
		for objectKey, err := range r.listKeys(ctx, fmt.Sprintf("%s%x", policiesPrefix, keyPrefix), "") {
			keyText, _, _ := strings.Cut(strings.TrimPrefix(objectKey, policiesPrefix), "/")
			if subject, parseErr := backupapi.ParseKey(keyText); err != nil || parseErr == nil && subject != previous {
				if previous = subject; !yield(subject, err) {
					return
				}
			}
		}
	}
}

// CountPolicySubjects lists all policies.
func (r *Repository) CountPolicySubjects(ctx context.Context) (count int64, _ error) {
	for _, err := range r.ListPolicySubjects(ctx, nil) {
		if err != nil {
			return 0, err
		}
		count++
	}
	return count, nil
}
