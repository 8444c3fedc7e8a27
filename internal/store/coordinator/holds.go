package coordinator

import (
	"context"

	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/domain/custody"
	"serafin.example/store/internal/domain/storeapi"
	"serafin.example/store/internal/records/shard"
)

// checkCustodyAvailable refuses an operation on policies or usage while a shard's leader may run a program that lacks them.
func (v *siteView) checkCustodyAvailable() error {
	if !v.options.Transport.GetClusterVersion().IsActive(clusterversion.ExtendedRules) {
		return problem.Unavailablef(problem.ReasonStarting, "holds and tenant policies need cluster version %d; finish the upgrade of all nodes", clusterversion.ExtendedRules)
	}
	return v.checkNotFencedOrIsolated()
}

// hasPlacementIDs reports whether the cluster identifies placements by their writers.
func (v *siteView) hasPlacementIDs() bool {
	return v.options.Transport.GetClusterVersion().IsActive(clusterversion.CorrectedRules)
}

// newPlacement returns nil below cluster version 6.
func (s *EnvelopeService) newPlacement() *custody.Placement {
	if !s.hasPlacementIDs() {
		return nil
	}
	return s.placements.NewPlacement()
}

func (s *EnvelopeService) submitCustodyRequest(ctx context.Context, key ids.EnvelopeKey, request *shard.CustodyRequest) (*custody.Policy, error) {
	return s.submitCustodyOperation(ctx, key, &shard.Operation{Custody: request})
}

func (s *EnvelopeService) submitCustodyOperation(ctx context.Context, key ids.EnvelopeKey, operation *shard.Operation) (*custody.Policy, error) {
	if shard.IsTenantSubject(key) {
		// A client must not reach the tenant's policy through the envelope id that consists of zeros.
		return nil, problem.Errorf(problem.NotFound, "envelope %s does not exist", key.GetID())
	}
	if err := s.checkCustodyAvailable(); err != nil {
		return nil, err
	}
	operation.Kind, operation.EnvelopeKey = shard.OperationKind_OPERATION_KIND_CUSTODY, key[:]
	result, err := s.submitOperation(ctx, s.getShard(key), operation)
	return result.GetCustody(), err
}

// ReadHolds returns the policy of an envelope.
func (s *EnvelopeService) ReadHolds(ctx context.Context, key ids.EnvelopeKey) (*custody.Policy, error) {
	return s.submitCustodyRequest(ctx, key, &shard.CustodyRequest{})
}

// ListHolds implements storeapi.Store.
func (s *EnvelopeService) ListHolds(ctx context.Context, key ids.EnvelopeKey) (storeapi.Holds, error) {
	policy, err := s.ReadHolds(ctx, key)
	return storeapi.Holds{Names: policy.ListHolds(), Revision: policy.GetRevision()}, err
}

// CheckHoldChange implements storeapi.Store.
func (s *EnvelopeService) CheckHoldChange(ctx context.Context, key ids.EnvelopeKey) error {
	_, err := s.submitCustodyOperation(ctx, key, &shard.Operation{Custody: &shard.CustodyRequest{}, IsDryRun: true})
	return err
}

// PlaceHold implements storeapi.Store.
func (s *EnvelopeService) PlaceHold(ctx context.Context, key ids.EnvelopeKey, name string, seenRevision int64) error {
	request := &shard.CustodyRequest{Action: shard.CustodyAction_CUSTODY_ACTION_PLACE_HOLD, HoldName: name, Placement: s.newPlacement(), SeenRevision: &seenRevision}
	_, err := s.submitCustodyRequest(ctx, key, request)
	return err
}

// ReleaseHold implements storeapi.Store. It reads the placement first, so that no delayed attempt can end a later one.
func (s *EnvelopeService) ReleaseHold(ctx context.Context, key ids.EnvelopeKey, name string, seenRevision int64) error {
	policy, err := s.ReadHolds(ctx, key)
	if err != nil {
		return err
	}
	hasPlacementIDs, action := s.hasPlacementIDs(), shard.CustodyAction_CUSTODY_ACTION_JOIN
	if hasPlacementIDs {
		action = shard.CustodyAction_CUSTODY_ACTION_RELEASE_HOLD
	}
	change, conflict := policy.ReleaseHold(name, seenRevision, hasPlacementIDs)
	if conflict != nil {
		return conflict
	}
	if change == nil {
		return nil
	}
	if policy, err = s.submitCustodyRequest(ctx, key, &shard.CustodyRequest{Action: action, Change: change}); err != nil {
		return err
	}
	return policy.FindHold(name).CheckReleaseResult(seenRevision)
}
