package node

import (
	"context"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/domain/envelope"
	"serafin.example/store/internal/domain/storeapi"
)

var errRestoring = problem.Unavailablef(problem.ReasonRestoring, "the cluster is being restored from a backup, which may hold this envelope, file or idempotency key").WithNotApplied()

// restoringStore withholds the answers that the rest of a full restore could contradict.
type restoringStore struct {
	storeapi.Store
	getRepositoryID func() string
}

func (s restoringStore) isRestoring() bool { return s.getRepositoryID() != "" }

// hideAbsence takes the result of isRestoring from before the request, because the restore may end right after a lookup.
func hideAbsence(wasRestoring bool, err error) error {
	if wasRestoring && (problem.HasCode(err, problem.NotFound) || problem.HasCode(err, problem.FileNotFound)) {
		return errRestoring
	}
	return err
}

func (s restoringStore) CreateEnvelope(ctx context.Context, tenant ids.Tenant, request *envelope.Request, staged []storeapi.StagedFile, options storeapi.WriteOptions) (storeapi.Receipt, error) {
	if s.isRestoring() && tenant != ids.AuditTenant {
		storeapi.AbandonFiles(staged)
		return storeapi.Receipt{}, errRestoring
	}
	return s.Store.CreateEnvelope(ctx, tenant, request, staged, options)
}

func (s restoringStore) SendBulk(ctx context.Context, tenant ids.Tenant, bulk storeapi.BulkSend, emit func([]storeapi.RowResult) error) error {
	if s.isRestoring() {
		return errRestoring
	}
	return s.Store.SendBulk(ctx, tenant, bulk, emit)
}

func (s restoringStore) VoidBulkSend(ctx context.Context, tenant ids.Tenant, void storeapi.BulkVoid) (storeapi.BulkVoidReport, error) {
	if s.isRestoring() {
		return storeapi.BulkVoidReport{}, errRestoring
	}
	return s.Store.VoidBulkSend(ctx, tenant, void)
}

func (s restoringStore) CheckPurge(ctx context.Context, key ids.EnvelopeKey) error {
	if s.isRestoring() {
		return errRestoring
	}
	return s.Store.CheckPurge(ctx, key)
}

func (s restoringStore) PurgeEnvelope(ctx context.Context, key ids.EnvelopeKey) error {
	if s.isRestoring() {
		return errRestoring
	}
	return s.Store.PurgeEnvelope(ctx, key)
}

func (s restoringStore) ApplyAction(ctx context.Context, key ids.EnvelopeKey, request *envelope.Request, staged []storeapi.StagedFile, options storeapi.WriteOptions) (storeapi.Receipt, error) {
	wasRestoring := s.isRestoring()
	receipt, err := s.Store.ApplyAction(ctx, key, request, staged, options)
	return receipt, hideAbsence(wasRestoring, err)
}

func (s restoringStore) GetEnvelope(ctx context.Context, key ids.EnvelopeKey, options storeapi.ReadOptions) (storeapi.Record, error) {
	wasRestoring := s.isRestoring()
	record, err := s.Store.GetEnvelope(ctx, key, options)
	return record, hideAbsence(wasRestoring, err)
}

func (s restoringStore) OpenFile(ctx context.Context, key ids.FileKey, hint ids.EnvelopeKey) (storeapi.FileReader, int64, error) {
	wasRestoring := s.isRestoring()
	reader, size, err := s.Store.OpenFile(ctx, key, hint)
	return reader, size, hideAbsence(wasRestoring, err)
}

func (s restoringStore) ListEnvelopes(ctx context.Context, tenant ids.Tenant, query storeapi.ListQuery) (storeapi.ListPage, error) {
	wasRestoring := s.isRestoring()
	page, err := s.Store.ListEnvelopes(ctx, tenant, query)
	page.IsComplete = page.IsComplete && (!wasRestoring || tenant == ids.AuditTenant)
	return page, err
}

func (s restoringStore) CheckHoldChange(ctx context.Context, key ids.EnvelopeKey) error {
	wasRestoring := s.isRestoring()
	return hideAbsence(wasRestoring, s.Store.CheckHoldChange(ctx, key))
}

func (s restoringStore) PlaceHold(ctx context.Context, key ids.EnvelopeKey, name string, seenRevision int64) error {
	wasRestoring := s.isRestoring()
	return hideAbsence(wasRestoring, s.Store.PlaceHold(ctx, key, name, seenRevision))
}

func (s restoringStore) ReleaseHold(ctx context.Context, key ids.EnvelopeKey, name string, seenRevision int64) error {
	wasRestoring := s.isRestoring()
	return hideAbsence(wasRestoring, s.Store.ReleaseHold(ctx, key, name, seenRevision))
}

func (s restoringStore) ListHolds(ctx context.Context, key ids.EnvelopeKey) (storeapi.Holds, error) {
	wasRestoring := s.isRestoring()
	holds, err := s.Store.ListHolds(ctx, key)
	return holds, hideAbsence(wasRestoring, err)
}
