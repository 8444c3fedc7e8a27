package coordinator

import (
	"context"

	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/domain/envelope"
	"serafin.example/store/internal/domain/storeapi"
	"serafin.example/store/internal/records/shard"
	"serafin.example/store/internal/store/bulkvoid"
)

// VoidBulkSend implements storeapi.Store.
func (c *Coordinator) VoidBulkSend(ctx context.Context, tenant ids.Tenant, void storeapi.BulkVoid) (storeapi.BulkVoidReport, error) {
	if !c.BulkSender.options.Transport.GetClusterVersion().IsActive(clusterversion.ExtendedRules) {
		return storeapi.BulkVoidReport{}, problem.Unavailablef(problem.ReasonStarting,
			"the void of a bulk send needs cluster version %d; finish the upgrade of all nodes", clusterversion.ExtendedRules)
	}
	// An older node would refuse the cursor of a count.
	metadataSize := 0
	if c.BulkSender.options.Transport.GetClusterVersion().IsActive(clusterversion.CorrectedRules) {
		metadataSize = (&envelope.Request{Metadata: void.Request.Metadata}).SizeVT()
	}
	return bulkvoid.ContinuePass(ctx, bulkvoid.Store{
		ListEnvelopes: func(ctx context.Context, query storeapi.ListQuery) (storeapi.ListPage, error) {
			return c.ListEnvelopes(ctx, tenant, query)
		},
		VoidEnvelopes: func(ctx context.Context, envelopeIDs []ids.EnvelopeID) []error {
			return c.applyToEnvelopes(ctx, tenant, envelopeIDs, void.Request)
		},
		CheckClient: void.CheckClient, MetadataSize: metadataSize,
	}, void.BulkSendID, void.Cursor)
}

// applyToEnvelopes appends request, which has no files, to each envelope, within the window of the node's bulk sends.
func (s *BulkSender) applyToEnvelopes(ctx context.Context, tenant ids.Tenant, envelopeIDs []ids.EnvelopeID, request *envelope.Request) (errs []error) {
	operations := func(yield func(int, *shard.Operation) bool) {
		for index, id := range envelopeIDs {
			if !yield(index, newWriteOperation(ids.NewEnvelopeKey(tenant, id), request, pinResult{}, storeapi.NoPeerAttempt)) {
				return
			}
		}
	}
	for results := range s.submitBatches(ctx, tenant, s.batchOperations(operations)) {
		for _, result := range results {
			errs = append(errs, result.Err)
		}
	}
	return errs
}
