package tenants

import (
	"context"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/custody"
	"serafin.example/store/internal/domain/envelope"
	"serafin.example/store/internal/domain/storeapi"
)

// quotaStore refuses the creates and the uploads of tenants that exceed their quotas.
type quotaStore struct {
	storeapi.Store
	service *Service
}

// EnforceQuotas wraps store.
func (s *Service) EnforceQuotas(store storeapi.Store) storeapi.Store { return quotaStore{store, s} }

func (s quotaStore) CreateEnvelope(ctx context.Context, tenant ids.Tenant, request *envelope.Request, staged []storeapi.StagedFile, options storeapi.WriteOptions) (storeapi.Receipt, error) {
	options.QuotaDetail = s.service.getQuotaStatus(tenant, true).DescribeExcess()
	receipt, err := s.Store.CreateEnvelope(ctx, tenant, request, staged, options)
	if err == nil {
		s.removeUploads(tenant, request.Files)
	}
	return receipt, err
}

func (s quotaStore) ApplyAction(ctx context.Context, key ids.EnvelopeKey, request *envelope.Request, staged []storeapi.StagedFile, options storeapi.WriteOptions) (storeapi.Receipt, error) {
	receipt, err := s.Store.ApplyAction(ctx, key, request, staged, options)
	if err == nil {
		s.removeUploads(key.GetTenant(), request.Files)
	}
	return receipt, err
}

func (s quotaStore) removeUploads(tenant ids.Tenant, files []*envelope.File) {
	for _, file := range files {
		s.service.removeUpload(tenant, ids.Hash(file.Sha256))
	}
}

func (s quotaStore) SendBulk(ctx context.Context, tenant ids.Tenant, bulk storeapi.BulkSend, emit func([]storeapi.RowResult) error) error {
	bulk.QuotaDetail = s.service.getQuotaStatus(tenant, true).DescribeExcess()
	return s.Store.SendBulk(ctx, tenant, bulk, emit)
}

func (s quotaStore) PutFile(ctx context.Context, tenant ids.Tenant, content storeapi.FileContent) (storeapi.FileReceipt, error) {
	class := classifyUpload(content.EnvelopeHint)
	if err := s.admitUpload(ctx, tenant, class, content); err != nil {
		return storeapi.FileReceipt{}, err
	}
	receipt, err := s.Store.PutFile(ctx, tenant, content)
	if receipt.Size > 0 { // It may be stored despite an error.
		s.service.addUpload(receipt.FileInfo, class)
	}
	return receipt, err
}

func (s quotaStore) StageFile(ctx context.Context, tenant ids.Tenant, target storeapi.StageTarget, content storeapi.FileContent) (storeapi.StagedFile, error) {
	class := classifyUpload(target.Key)
	if err := s.admitUpload(ctx, tenant, class, content); err != nil {
		return storeapi.StagedFile{}, err
	}
	staged, err := s.Store.StageFile(ctx, tenant, target, content)
	if staged.Size > 0 {
		s.service.addUpload(staged.FileInfo, class)
	}
	return staged, err
}

func classifyUpload(envelopeKey ids.EnvelopeKey) custody.UploadClass {
	if envelopeKey == (ids.EnvelopeKey{}) {
		return custody.UploadWithoutEnvelope
	}
	return custody.UploadForEnvelope
}

// admitUpload accepts a file that an envelope lists, so that a repeated request gets its first answer.
func (s quotaStore) admitUpload(ctx context.Context, tenant ids.Tenant, class custody.UploadClass, content storeapi.FileContent) error {
	refusal := s.service.getQuotaStatus(tenant, class == custody.UploadWithoutEnvelope).CheckUpload(class)
	if refusal == nil {
		return nil
	}
	if content.ExpectedHash != nil {
		isReferenced, err := s.service.options.FindReferenced(ctx, []ids.FileKey{ids.NewFileKey(tenant, *content.ExpectedHash)})
		if err != nil || isReferenced[0] {
			return err
		}
	}
	return refusal
}
