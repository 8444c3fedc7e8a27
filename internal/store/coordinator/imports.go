package coordinator

import (
	"context"
	"errors"

	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/domain/envelope"
	"serafin.example/store/internal/domain/storeapi"
	"serafin.example/store/internal/records/shard"
)

// checkImportAvailable refuses an import while a replica may run a program that lacks its step type.
func (s *EnvelopeService) checkImportAvailable(request *envelope.Request) error {
	if !request.IsImport() || s.options.Transport.GetClusterVersion().IsActive(clusterversion.ExtendedRules) {
		return nil
	}
	return problem.Unavailablef(problem.ReasonStarting, "an import needs cluster version %d; finish the upgrade of all nodes", clusterversion.ExtendedRules).WithNotApplied()
}

// findImport returns the receipt that a repeat of request would get, or problem.NotFound if this site does not know its key.
func (s *EnvelopeService) findImport(ctx context.Context, key ids.EnvelopeKey, request *envelope.Request) (storeapi.Receipt, error) {
	if err := s.checkNotFencedOrIsolated(); err != nil {
		return storeapi.Receipt{}, err
	}
	result, err := s.submitOperation(ctx, s.getShard(key), &shard.Operation{Kind: shard.OperationKind_OPERATION_KIND_FIND_CREATE, EnvelopeKey: key[:], Request: request})
	if err != nil {
		return storeapi.Receipt{}, err
	}
	receipt, err := decodeReceipt(key, result)
	if errors.Is(err, errNoReceipt) {
		err = problem.Errorf(problem.NotFound, "no envelope has the key of the import")
	}
	return receipt, err
}
