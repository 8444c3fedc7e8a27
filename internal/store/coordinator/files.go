package coordinator

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"

	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/base/timing"
	"serafin.example/store/internal/domain/envelope"
	"serafin.example/store/internal/domain/storeapi"
	"serafin.example/store/internal/files/blob"
	"serafin.example/store/internal/flow/admission"
	"serafin.example/store/internal/records/shard"
)

// uploadFile takes a target without Request for a file that arrives without a step. onSent is that of blob.UploadRequest.
func (s *EnvelopeService) uploadFile(ctx context.Context, tenant ids.Tenant, target storeapi.StageTarget, content storeapi.FileContent, onSent func(ids.FileInfo)) (guardedUpload, error) {
	if err := cmp.Or(s.checkNotFencedOrIsolated(), s.checkPeerSpace()); err != nil {
		return guardedUpload{}, err
	}
	defer timing.StartSpan(ctx).EndSpan(timing.StageLocalCopies, 0)
	request := blob.UploadRequest{Tenant: tenant, ExpectedHash: content.ExpectedHash, Body: content.Body, MaxSize: content.MaxSize, IgnoresIsNew: target.Request != nil, OnSent: onSent}
	if target.Key != (ids.EnvelopeKey{}) {
		request.ListBases = func(done func([]ids.FileInfo)) {
			s.options.Shards.Announcer.ListBases(s.getShard(target.Key), target.Key, done)
		}
	}
	upload, err := s.options.Files.Uploader.Upload(ctx, request)
	return guardedUpload{upload, s.siteView}, err
}

// PutFile implements storeapi.Store. While the peer site is gone, the upload becomes an entry of a
// shard's log, which puts the file on the peer's owed list when it returns.
func (s *EnvelopeService) PutFile(ctx context.Context, tenant ids.Tenant, content storeapi.FileContent) (storeapi.FileReceipt, error) {
	upload, err := s.uploadFile(ctx, tenant, storeapi.StageTarget{Key: content.EnvelopeHint}, content, nil)
	if err != nil {
		return storeapi.FileReceipt{}, err
	}
	defer timing.StartSpan(ctx).EndSpan(timing.StagePeerCopies, 0)
	// Only the receipt counts a bundle, because the peer site owes every new hot copy.
	receipt := storeapi.FileReceipt{FileInfo: upload.FileInfo, IsNew: upload.IsNew && !s.archive.isArchived(ctx, upload.Key), Durability: storeapi.TwoSite}
	for {
		if err := waitForPeerCopy(ctx, upload); !errors.Is(err, blob.ErrPeerGone) {
			if err == nil {
				s.options.Shards.Uploads.RecordUpload(upload.Key)
			}
			return receipt, convertLateRefusal(err)
		}
		err := s.recordUpload(ctx, upload.FileInfo, upload.IsNew)
		// The shard's leader may learn of the verdict, or of its withdrawal, at another time than this node.
		if refusal, ok := errors.AsType[*problem.Error](err); !ok || refusal.Reason != problem.ReasonPeerUnreachable {
			receipt.Durability = storeapi.SingleSite
			return receipt, convertLateRefusal(err)
		}
		if err := clock.Sleep(ctx, retryDelay); err != nil {
			return receipt, err
		}
	}
}

// convertLateRefusal is for an upload that this site has stored. A 429 would promise that it was not applied.
func convertLateRefusal(err error) error {
	if problem.HasCode(err, problem.Overloaded) {
		return problem.Unavailablef(problem.ReasonOutcomeUnknown, "the file is stored at this site, but an overload keeps it from being confirmed")
	}
	return err
}

// recordUpload puts a file that no step lists on the owed list of a peer site that is gone.
func (s *EnvelopeService) recordUpload(ctx context.Context, file ids.FileInfo, isNew bool) error {
	_, err := s.submitOperation(ctx, s.getFileShard(file.Key), &shard.Operation{
		Kind:        shard.OperationKind_OPERATION_KIND_RECORD_UPLOAD,
		StagedFiles: []*shard.FileReference{shard.NewFileReference(file, isNew)},
	})
	return err
}

// stagedTransfer is the Transfer of a storeapi.StagedFile.
type stagedTransfer struct {
	envelopes *EnvelopeService
	upload    guardedUpload
	// isUnsent is the result of waitBeforeStep.
	isUnsent bool
	// announcementID is the result of announceStagedFile.
	announcementID uint64
}

// Abandon records a new file during an outage. A later request finds it at this site, so its step would not count it as owed.
func (t stagedTransfer) Abandon() {
	t.upload.Abandon()
	if !t.upload.IsNew || !t.envelopes.options.Liveness.IsPeerSiteGone() {
		return
	}
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), fileRequestTimeout)
		defer cancel()
		if err := t.envelopes.recordUpload(ctx, t.upload.FileInfo, true); err != nil {
			slog.Debug("the file of a refused request is not counted as owed", "error", err)
		}
	}()
}

// StageFile implements storeapi.Store.
func (s *EnvelopeService) StageFile(ctx context.Context, tenant ids.Tenant, target storeapi.StageTarget, content storeapi.FileContent) (storeapi.StagedFile, error) {
	if err := s.refuseFileIfPurged(ctx, tenant, target); err != nil {
		return storeapi.StagedFile{}, err
	}
	epoch := s.options.SiteMap.GetMap().GetEpoch()
	s.prefetchPins(tenant, target.Request.GetFiles(), *content.ExpectedHash)
	var announcementID uint64
	upload, err := s.uploadFile(ctx, tenant, target, content, func(file ids.FileInfo) {
		announcementID = s.announceStagedFile(target, file, content.IsRequestComplete != nil && content.IsRequestComplete())
	})
	if err != nil {
		return storeapi.StagedFile{}, err
	}
	isUnsent, err := waitBeforeStep(ctx, upload, target.PrecedingBytes+upload.Size)
	if err != nil {
		return storeapi.StagedFile{}, err
	}
	return storeapi.StagedFile{FileInfo: upload.FileInfo, IsNew: upload.IsNew, PinEpoch: epoch, Transfer: stagedTransfer{s, upload, isUnsent, announcementID}}, nil
}

// maxPrefetchedFileCount bounds the lookups that are wasted on files which follow as further parts.
const maxPrefetchedFileCount = 4

// prefetchPins pins the other files of a request while the bytes of stagedHash arrive.
func (s *EnvelopeService) prefetchPins(tenant ids.Tenant, files []*envelope.File, stagedHash ids.Hash) {
	if len(files) < 2 || len(files) > maxPrefetchedFileCount {
		return
	}
	var others []ids.FileInfo
	for _, file := range files {
		if hash := ids.Hash(file.Sha256); hash != stagedHash {
			others = append(others, ids.FileInfo{Key: ids.NewFileKey(tenant, hash), Size: blob.UnknownSize})
		}
	}
	s.options.Files.Resolver.PrefetchPins(others, ids.SpeculativeCheck)
}

// errArchived ends the read of a hot copy in favor of a bundle.
var errArchived = errors.New("the file is in the archive")

// OpenFile implements storeapi.Store.
func (s *EnvelopeService) OpenFile(ctx context.Context, key ids.FileKey, hint ids.EnvelopeKey) (storeapi.FileReader, int64, error) {
	defer timing.StartSpan(ctx).EndSpan(timing.StageFileRead, 0)
	if err := s.checkNotFencedOrIsolated(); err != nil {
		return nil, 0, err
	}
	ctx, lookups := s.prepareReferenceLookups(ctx, true)
	isUnproven := false
	var archived blob.ArchivedFile
	reader, size, err := s.options.Files.Downloader.OpenChecked(ctx, key, func() (err error) {
		if s.hasArchive() {
			if s.options.Files.Downloader.IsProvenAtSite(ctx, key) {
				return nil
			}
			if archived, err = s.archive.findForDownload(ctx, hint, key); archived != nil || err != nil {
				return cmp.Or(err, errArchived)
			}
		}
		index, _, err := s.findDeletedFile(ctx, lookups, []ids.FileKey{key})
		if isUnproven = index >= 0; isUnproven {
			return cmp.Or(err, blob.NewNotFoundError(key))
		}
		return nil
	})
	if archived != nil {
		admission.ReleaseTicket(ctx) // No step may queue behind a wait for the archive.
		return s.options.Files.Downloader.OpenArchived(ctx, hint, key, archived)
	}
	if isUnproven || !problem.HasCode(err, problem.NotFound) {
		return reader, size, err
	}
	if isReferenced, checkErr := s.checkAbsentFile(ctx, lookups, key); checkErr != nil || !isReferenced {
		return nil, 0, cmp.Or(checkErr, err)
	}
	if reader, size, err = s.options.Files.Downloader.Open(ctx, key); problem.HasCode(err, problem.NotFound) {
		err = &storeapi.LostFilesError{Files: []ids.FileInfo{{Key: key}}}
	}
	return reader, size, err
}

// findDeletedFile returns the index of a file that cleanup has deleted, even if a node has brought a copy back, or -1.
// With an error, the deletion of that file cannot be confirmed. With -1, evictedKeys holds the referenced files that are hot at neither site.
func (s *EnvelopeService) findDeletedFile(ctx context.Context, lookups *referenceLookups, keys []ids.FileKey) (index int, evictedKeys []ids.FileKey, err error) {
	files, err := s.options.Files.Downloader.FindUnprovenFiles(ctx, keys)
	if err == nil && len(files) > 0 && lookups.isThrottled {
		err = s.admitSearch(ctx, keys[0].GetTenant())
	}
	if err != nil {
		return 0, nil, err
	}
	return findUnreferencedFile(ctx, lookups, keys, files)
}

// findDeletedFileBeforeStep is findDeletedFile for pinned files. Those that only a reference proves are announced before the
// search of the shards, so that a purge before the step's commit leads to no 404.
func (s *EnvelopeService) findDeletedFileBeforeStep(ctx context.Context, keys []ids.FileKey) (index int, err error) {
	files, err := s.options.Files.Downloader.FindUnprovenFiles(ctx, keys)
	if err != nil {
		return 0, err
	}
	withdraw := s.options.Files.Resolver.AnnounceReferences(ctx, files)
	if index, _, err = findUnreferencedFile(ctx, &referenceLookups{batcher: s.references}, keys, files); index >= 0 {
		withdraw()
	}
	return index, err
}

// findUnreferencedFile takes the unproven files among keys, and returns the results of findDeletedFile.
func findUnreferencedFile(ctx context.Context, lookups *referenceLookups, keys []ids.FileKey, files []blob.UnprovenFile) (index int, evictedKeys []ids.FileKey, err error) {
	for _, file := range files {
		lookups.startLookup(file.Key) // All join one search.
	}
	for _, file := range files {
		if isReferenced, err := lookups.startLookup(file.Key).waitForResult(ctx); !isReferenced {
			return slices.Index(keys, file.Key), nil, cmp.Or(file.Err, err)
		}
		if file.Err == nil {
			evictedKeys = append(evictedKeys, file.Key)
		}
	}
	return -1, evictedKeys, nil
}

// prepareReferenceLookups returns a context under which the shards are searched while the peer site is asked for a file.
// With isThrottled, no such search starts for a tenant that admitSearch would delay.
func (s *EnvelopeService) prepareReferenceLookups(ctx context.Context, isThrottled bool) (context.Context, *referenceLookups) {
	lookups := &referenceLookups{batcher: s.references, isThrottled: isThrottled}
	return blob.WithSiteMissObserver(ctx, func(key ids.FileKey) {
		if !isThrottled || !s.options.Admission.Throttle.IsDelaying(admission.Account{Tenant: key.GetTenant(), Class: admission.ClassBulk}) {
			lookups.startLookup(key)
		}
	}), lookups
}

// admitSearch waits for the tenant's turn to search the shards of both sites for a file.
func (s *EnvelopeService) admitSearch(ctx context.Context, tenant ids.Tenant) error {
	throttle, cost := &s.options.Admission.Throttle, 2*admission.ComputeSurveyCost(s.countNodes(), s.options.ShardCount)
	account := admission.Account{Tenant: tenant, Class: admission.ClassBulk}
	if throttle.IsDelaying(account) {
		admission.ReleaseTicket(ctx)
	}
	err := throttle.AdmitCost(ctx, account, cost)
	if err == nil {
		throttle.SettlePage(tenant, cost, cost)
	}
	return err
}

// checkAbsentFile takes a file that neither site had. If an envelope lists it, the file is lost and not
// unknown: then the error is nil only if it has been uploaded since.
func (s *EnvelopeService) checkAbsentFile(ctx context.Context, lookups *referenceLookups, key ids.FileKey) (isReferenced bool, err error) {
	if isReferenced, err = lookups.startLookup(key).waitForResult(ctx); !isReferenced {
		return false, err
	}
	// A purge removes an evicted file at once, before the check or during it.
	checkErr := s.options.Files.Resolver.Check(ctx, []ids.FileInfo{{Key: key, Size: blob.UnknownSize}})
	if s.hasArchive() {
		if isReferenced, err = (&referenceLookups{batcher: s.references}).startLookup(key).waitForResult(ctx); !isReferenced {
			return false, err
		}
	}
	return true, checkErr
}

// resolveFiles is blob.Resolver.Resolve, except that no envelope lists the first file with blob.UnknownSize.
func (s *EnvelopeService) resolveFiles(ctx context.Context, keys []ids.FileKey) ([]int64, error) {
	defer timing.StartSpan(ctx).EndSpan(timing.StageFileRead, 0)
	ctx, lookups := s.prepareReferenceLookups(ctx, false)
	markDeleted := func(index int) []int64 {
		sizes := make([]int64, len(keys))
		sizes[index] = blob.UnknownSize
		return sizes
	}
	deletedIndex, evictedKeys, err := s.findDeletedFile(ctx, lookups, keys)
	if deletedIndex >= 0 {
		return markDeleted(deletedIndex), err
	}
	s.options.Files.Resolver.StartPromotions(evictedKeys)
	for {
		sizes, err := s.options.Files.Resolver.Resolve(ctx, keys)
		index := slices.Index(sizes, blob.UnknownSize)
		if index < 0 && err == nil && lookups.hasStarted() {
			// A file may have ceased to exist during its fetch, and a new reference must not bring it back.
			if index, err = s.findDeletedFileBeforeStep(ctx, keys); index >= 0 {
				return markDeleted(index), err
			}
		}
		if index < 0 {
			return sizes, err
		}
		if isReferenced, err := s.checkAbsentFile(ctx, lookups, keys[index]); err != nil || !isReferenced {
			return sizes, err
		}
	}
}
