package tenants

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"hash"
	"io"
	"maps"
	"slices"
	"time"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/domain/custody"
	"serafin.example/store/internal/domain/envelope"
	"serafin.example/store/internal/domain/storeapi"
)

const (
	// maxEnvelopeUploadBytes is what one envelope can list. A node meters further uploads for it like those without an envelope.
	maxEnvelopeUploadBytes = envelope.MaxFileCount * storeapi.MaxFileSize
	maxTrackedEnvelopes    = 1 << 14
	// After envelopeLookupTimeout an envelope counts as open.
	envelopeLookupTimeout = time.Second
)

// quotaStore refuses the creates and the uploads of tenants that exceed their quotas.
type quotaStore struct {
	storeapi.Store
	service *Service
}

// EnforceQuotas wraps store.
func (s *Service) EnforceQuotas(store storeapi.Store) storeapi.Store { return quotaStore{store, s} }

func (s quotaStore) describeExcess(ctx context.Context, tenant ids.Tenant) (string, error) {
	if err := s.service.waitForNewQuota(ctx, tenant); err != nil {
		return "", err
	}
	status, err := s.service.getQuotaStatus(ctx, tenant, func(status custody.QuotaStatus) bool { return status.DescribeExcess() != "" })
	return status.DescribeExcess(), err
}

func (s quotaStore) CreateEnvelope(ctx context.Context, tenant ids.Tenant, request *envelope.Request, staged []storeapi.StagedFile, options storeapi.WriteOptions) (storeapi.Receipt, error) {
	var err error
	if options.QuotaDetail, err = s.describeExcess(ctx, tenant); err != nil {
		storeapi.AbandonFiles(staged)
		return storeapi.Receipt{}, err
	}
	receipt, err := s.Store.CreateEnvelope(ctx, tenant, request, staged, options)
	if err == nil {
		s.reportListedFiles(tenant, request.Files)
	}
	return receipt, err
}

func (s quotaStore) ApplyAction(ctx context.Context, key ids.EnvelopeKey, request *envelope.Request, staged []storeapi.StagedFile, options storeapi.WriteOptions) (storeapi.Receipt, error) {
	receipt, err := s.Store.ApplyAction(ctx, key, request, staged, options)
	if err == nil {
		s.reportListedFiles(key.GetTenant(), request.Files)
	}
	return receipt, err
}

func (s quotaStore) reportListedFiles(tenant ids.Tenant, files []*envelope.File) {
	for _, file := range files {
		s.service.addUpload(tenant, upload{Hash: ids.Hash(file.Sha256)})
	}
}

func (s quotaStore) SendBulk(ctx context.Context, tenant ids.Tenant, bulk storeapi.BulkSend, emit func([]storeapi.RowResult) error) error {
	var err error
	if bulk.QuotaDetail, err = s.describeExcess(ctx, tenant); err != nil {
		return err
	}
	err = s.Store.SendBulk(ctx, tenant, bulk, emit)
	if err == nil && bulk.QuotaDetail == "" {
		s.reportListedFiles(tenant, bulk.Documents)
	}
	return err
}

func (s quotaStore) PutFile(ctx context.Context, tenant ids.Tenant, content storeapi.FileContent) (storeapi.FileReceipt, error) {
	verdict := s.decideUpload(ctx, tenant, content.EnvelopeHint)
	content, err := s.admitUpload(ctx, tenant, verdict.Refusal, content, storeapi.StageTarget{})
	if err != nil {
		return storeapi.FileReceipt{}, err
	}
	receipt, err := s.Store.PutFile(ctx, tenant, content)
	s.meterUpload(receipt.FileInfo, content.EnvelopeHint, verdict) // It may be stored despite an error.
	return receipt, err
}

// StageFile decides once per request, so that a request is not refused for its own earlier files.
func (s quotaStore) StageFile(ctx context.Context, tenant ids.Tenant, target storeapi.StageTarget, content storeapi.FileContent) (storeapi.StagedFile, error) {
	verdict := target.Quota.GetVerdict(func() storeapi.QuotaVerdict { return s.decideUpload(ctx, tenant, target.Key) })
	refusal := verdict.Refusal
	if refusal != nil {
		refusal = cmp.Or(verdict.CheckEnvelope(), refusal) // An action would get its envelope's error.
	}
	content, err := s.admitUpload(ctx, tenant, refusal, content, target)
	if err != nil {
		return storeapi.StagedFile{}, err
	}
	staged, err := s.Store.StageFile(ctx, tenant, target, content)
	s.meterUpload(staged.FileInfo, target.Key, verdict)
	return staged, err
}

// decideUpload allows the files of an open envelope. Only a refusal waits for the lookup of the envelope.
func (s quotaStore) decideUpload(ctx context.Context, tenant ids.Tenant, envelopeKey ids.EnvelopeKey) (verdict storeapi.QuotaVerdict) {
	verdict.IsForEnvelope = envelopeKey != (ids.EnvelopeKey{}) && !s.service.isEnvelopeFull(envelopeKey)
	verdict.CheckEnvelope = func() error { return nil }
	if verdict.IsForEnvelope {
		hasQuota, mayRefuse := s.service.peekQuota(tenant)
		if hasQuota {
			verdict.CheckEnvelope = s.startEnvelopeCheck(envelopeKey)
		}
		if !mayRefuse || verdict.CheckEnvelope() == nil {
			return verdict
		}
	}
	status, err := s.service.getQuotaStatus(ctx, tenant, func(status custody.QuotaStatus) bool { return status.CheckUpload() != nil })
	switch refusal := status.CheckUpload(); {
	case refusal == nil:
		verdict.Refusal = err
	case problem.HasCode(verdict.CheckEnvelope(), problem.Unavailable):
		verdict.Refusal = verdict.CheckEnvelope() // The other site may have the envelope.
	default:
		verdict.Refusal = refusal
	}
	return verdict
}

// startEnvelopeCheck returns a function that waits for the result, which is nil unless the envelope certainly accepts no step at this site.
func (s quotaStore) startEnvelopeCheck(key ids.EnvelopeKey) func() error {
	var result error
	finished := make(chan struct{})
	go func() {
		defer close(finished)
		ctx, cancel := context.WithTimeout(s.service.lifetime, envelopeLookupTimeout)
		defer cancel()
		if status, err := s.service.options.GetEnvelopeStatus(ctx, key); isEnvelopeAbsent(err) {
			result = err
		} else if err == nil && status.IsTerminal() {
			result = problem.Errorf(problem.InvalidTransition, "envelope %s accepts no further step", key.GetID())
		}
	}()
	return func() error {
		<-finished
		return result
	}
}

// isEnvelopeAbsent includes the answers for an unknown id of the other site while that is gone.
func isEnvelopeAbsent(err error) bool {
	refusal, isProblem := errors.AsType[*problem.Error](err)
	return isProblem && (refusal.Code == problem.NotFound || refusal.Code == problem.Purged ||
		refusal.Reason == problem.ReasonHomeUnreachable || refusal.Reason == problem.ReasonOriginDestroyed)
}

// meterUpload counts a stored file against the allowance, unless it is for an open envelope.
func (s quotaStore) meterUpload(file ids.FileInfo, envelopeKey ids.EnvelopeKey, verdict storeapi.QuotaVerdict) {
	tenant := file.Key.GetTenant()
	if file.Size <= 0 {
		return
	}
	if hasQuota, _ := s.service.peekQuota(tenant); !hasQuota {
		return
	}
	added := upload{Hash: file.Key.GetHash(), Size: file.Size}
	if !verdict.IsForEnvelope {
		s.service.addUpload(tenant, added)
		return
	}
	go func() {
		if verdict.CheckEnvelope() != nil {
			s.service.addUpload(tenant, added)
		} else {
			byteCount, _ := s.service.envelopeUploadBytes.Get(envelopeKey)
			s.service.envelopeUploadBytes.Add(envelopeKey, byteCount+file.Size)
		}
	}()
}

func (s *Service) isEnvelopeFull(key ids.EnvelopeKey) bool {
	byteCount, _ := s.envelopeUploadBytes.Peek(key)
	return byteCount >= maxEnvelopeUploadBytes
}

// admitUpload returns refusal, unless an envelope lists the file, or the request's own files fill the allowance: a repeat gets its first answer.
// Without an expected hash, the body of the result fails at its end instead.
func (s quotaStore) admitUpload(ctx context.Context, tenant ids.Tenant, refusal error, content storeapi.FileContent, target storeapi.StageTarget) (storeapi.FileContent, error) {
	if refusal == nil {
		return content, nil
	}
	checkHash := func(hash ids.Hash) error {
		if isListed, err := s.service.options.IsFileListed(ctx, ids.NewFileKey(tenant, hash)); err != nil || isListed {
			return err
		}
		otherHashes := map[ids.Hash]bool{}
		for _, file := range target.Request.GetFiles() {
			otherHashes[ids.Hash(file.Sha256)] = true
		}
		delete(otherHashes, hash)
		if s.service.isOwnExcess(ctx, tenant, requestPart{hash, slices.Collect(maps.Keys(otherHashes)), target.PrecedingBytes}) {
			return nil
		}
		return refusal
	}
	if content.ExpectedHash != nil {
		return content, checkHash(*content.ExpectedHash)
	}
	content.Body = &hashCheckingReader{source: content.Body, hasher: sha256.New(), checkHash: checkHash}
	return content, nil
}

// hashCheckingReader replaces io.EOF by the error of checkHash.
type hashCheckingReader struct {
	source    io.Reader
	hasher    hash.Hash
	checkHash func(ids.Hash) error
}

func (r *hashCheckingReader) Read(buffer []byte) (int, error) {
	count, err := r.source.Read(buffer)
	r.hasher.Write(buffer[:count])
	if err == io.EOF {
		if refusal := r.checkHash(ids.Hash(r.hasher.Sum(nil))); refusal != nil {
			return 0, refusal
		}
	}
	return count, err
}
