package repository

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"google.golang.org/protobuf/proto"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/backupapi"
	"serafin.example/store/internal/domain/custody"
)

// The policy of a subject, which is an envelope or a tenant, is the join of its objects. A run deletes only those that
// it has read for its own object, so concurrent runs lose no hold.
const policiesPrefix = "policies/"

// validPolicyName starts with a generation, which exceeds those of the objects that the object includes.
var validPolicyName = regexp.MustCompile(`^\d+-\w+$`)

// PolicyEntry lists the objects of one subject.
type PolicyEntry struct {
	Subject ids.EnvelopeKey
	// Discrepancy is set only by an Inventory.
	Discrepancy
	objectNames []string
}

func parseGeneration(objectName string) uint64 {
	text, _, _ := strings.Cut(objectName, "-")
	generation, _ := strconv.ParseUint(text, 10, 63) // An overflow gives the highest value.
	return generation
}

func (e PolicyEntry) getGeneration() (generation uint64) {
	for _, name := range e.objectNames {
		generation = max(generation, parseGeneration(name))
	}
	return generation
}

func getPolicyPrefix(subject ids.EnvelopeKey) string {
	return policiesPrefix + backupapi.FormatKey(subject) + "/"
}

func (r *Repository) listPolicyDirectories(ctx context.Context, keyPrefix []byte) directories {
	return r.listDirectories(ctx, policiesPrefix, keyPrefix, validPolicyName.MatchString)
}

func (r *Repository) readPolicyEntry(ctx context.Context, subject ids.EnvelopeKey) (PolicyEntry, error) {
	for listed, err := range r.listPolicyDirectories(ctx, subject[:]) {
		return PolicyEntry{Subject: subject, objectNames: listed.names}, err
	}
	return PolicyEntry{Subject: subject}, nil
}

// readPolicyObjects returns the join of the intact objects, also with an error that wraps ErrDamaged.
func (r *Repository) readPolicyObjects(ctx context.Context, subject ids.EnvelopeKey) (policy *custody.Policy, entry PolicyEntry, damage error) {
	entry, err := r.readPolicyEntry(ctx, subject)
	if err != nil {
		return nil, entry, err
	}
	for _, name := range entry.objectNames {
		err := r.readBytes(ctx, getPolicyPrefix(subject)+name, func(encoded []byte) error {
			stored := &custody.Policy{}
			if stored.UnmarshalVT(encoded) != nil || !stored.IsValid() {
				return errors.New("it is not a policy")
			}
			policy = custody.Join(policy, stored)
			return nil
		})
		if IgnoreDamage(err) != nil {
			return nil, entry, err
		}
		if damage = errors.Join(damage, err); IsMissingObject(err) {
			if relisted, err := r.readPolicyEntry(ctx, subject); err != nil {
				return nil, entry, err
			} else if !slices.Contains(relisted.objectNames, name) {
				return r.readPolicyObjects(ctx, subject) // A run has replaced the object since the listing.
			}
		}
	}
	return policy, entry, damage
}

// ReadPolicy returns nil for a subject without one.
func (r *Repository) ReadPolicy(ctx context.Context, subject ids.EnvelopeKey) (*custody.Policy, error) {
	return r.ReadListedPolicy(ctx, PolicyEntry{Subject: subject})
}

// ReadListedPolicy is ReadPolicy, and also returns damage if an object of listed has been deleted without a replacement.
func (r *Repository) ReadListedPolicy(ctx context.Context, listed PolicyEntry) (*custody.Policy, error) {
	for attemptCount := 1; ; attemptCount++ {
		policy, current, err := r.readPolicyObjects(ctx, listed.Subject)
		missingNames := slices.DeleteFunc(subtractNames(listed.objectNames, current.objectNames), func(name string) bool { return parseGeneration(name) < current.getGeneration() })
		if err != nil || len(missingNames) == 0 {
			return policy, err
		} else if attemptCount == maxReadAttemptCount { // A listing during a replacement may lack both objects.
			return policy, newDamageError(getPolicyPrefix(listed.Subject)+missingNames[0], errMissingObject)
		}
	}
}

// UpdatePolicy stores the result of update, and returns the resulting objects. Damaged objects are an error unless replacesDamage is set.
func (r *Repository) UpdatePolicy(ctx context.Context, subject ids.EnvelopeKey, update func(stored *custody.Policy) *custody.Policy, replacesDamage bool) (_ PolicyEntry, isChanged bool, _ error) {
	stored, previous, err := r.readPolicyObjects(ctx, subject)
	if err != nil && (!replacesDamage || !isProvenDamage(err)) {
		return previous, false, err
	}
	updated := update(stored)
	if err == nil && proto.Equal(custody.Join(stored), updated) && len(previous.objectNames) <= 1 {
		return previous, false, nil
	}
	newName := fmt.Sprintf("%d-%s", previous.getGeneration()+1, rand.Text())
	encoded, err := updated.MarshalVT()
	if err == nil {
		err = r.putBytes(ctx, getPolicyPrefix(subject)+newName, encoded)
	}
	for _, name := range previous.objectNames {
		if err == nil {
			err = r.eraseObjects(ctx, getPolicyPrefix(subject)+name)
		}
	}
	return PolicyEntry{Subject: subject, objectNames: []string{newName}}, true, err
}

// DeletePolicy is part of pruning a purged envelope, because the name of a hold may be personal data.
func (r *Repository) DeletePolicy(ctx context.Context, subject ids.EnvelopeKey) error {
	return r.eraseObjects(ctx, getPolicyPrefix(subject))
}
