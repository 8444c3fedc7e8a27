package coordinator

// This file finds and reads the files in this site's archive. See docs/archive.md.

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"serafin.example/store/internal/archive/bundle"
	"serafin.example/store/internal/archive/objectstore"
	"serafin.example/store/internal/archive/sitearchive"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/files/blob"
	"serafin.example/store/internal/flow/admission"
	"serafin.example/store/internal/records/shard"
	"serafin.example/store/internal/store/shardhost"
)

const (
	// archiveReadTimeout bounds the read of one chunk, with its wait for one of maxArchiveReads slots.
	archiveReadTimeout = 3 * time.Second
	maxArchiveReads    = 128
	// downloadSearchTimeout leaves a download the time to ask the peer site if a shard has no leader.
	downloadSearchTimeout = 3 * ledShardTimeout
	// uploadSearchTimeout bounds the delay of an upload while a shard elects a leader.
	uploadSearchTimeout = downloadSearchTimeout
	// maxDownloadSearches bounds a node's downloads that wait for a search of the locators.
	maxDownloadSearches = 1024
)

// archiveReader finds files in the locators of this site, and reads them from their bundles.
type archiveReader struct {
	*fileRecords
	// Downloads have their own batcher, so that a flood of them delays no promotion.
	downloadSearches, otherSearches *referenceBatcher
	waitingDownloads                *admission.Budget
	readSlots                       *semaphore.Weighted
	bundleChecks                    *bundleCheckTable
}

func newArchiveReader(records *fileRecords) *archiveReader {
	newBatcher := func(timeout time.Duration, callShard shardCallFunc) *referenceBatcher {
		return newReferenceBatcher(func(ctx context.Context, keys []ids.FileKey) (*shard.FileReply, error) {
			ctx, cancel := context.WithTimeout(ctx, timeout)
			defer cancel()
			return records.findReferencesWith(ctx, newFilteredRequest(keys, shard.FileFilter_FILE_FILTER_ARCHIVED), callShard)
		})
	}
	return &archiveReader{
		fileRecords: records, downloadSearches: newBatcher(downloadSearchTimeout, records.callShardWithQuorum), otherSearches: newBatcher(fileRequestTimeout, records.callShard),
		waitingDownloads: admission.NewBudget(maxDownloadSearches, admission.CauseRequestCount, "searches for archived files"),
		readSlots:        semaphore.NewWeighted(maxArchiveReads), bundleChecks: newBundleCheckTable(),
	}
}

func newFilteredRequest(keys []ids.FileKey, filter shard.FileFilter) *shard.FileRequest {
	request := newFileRequest(keys)
	request.Filter = filter
	return request
}

func (v *siteView) hasArchive() bool { return v.options.SiteMap.GetMap().GetArchive() != nil }

// FindArchivedFiles implements blob.Archive.FindFiles.
func (s *EnvelopeService) FindArchivedFiles(ctx context.Context, hint ids.EnvelopeKey, keys []ids.FileKey) ([]blob.ArchivedFile, error) {
	files := s.archive.findInEnvelope(ctx, hint, keys)
	return files, s.archive.searchShards(ctx, s.archive.otherSearches, keys, files)
}

// findForDownload returns nil if it has found no locator, which does not prove that there is none.
func (a *archiveReader) findForDownload(ctx context.Context, hint ids.EnvelopeKey, key ids.FileKey) (blob.ArchivedFile, error) {
	keys := []ids.FileKey{key}
	files := a.findInEnvelope(ctx, hint, keys)
	if isIntact(files[0]) {
		return files[0], nil
	}
	account := admission.Account{Tenant: key.GetTenant(), Class: admission.ClassDownload}
	if err := a.waitingDownloads.ReserveAmount(account, 1); err != nil {
		if files[0] != nil {
			return files[0], nil
		}
		return nil, err
	}
	defer a.waitingDownloads.ReleaseAmount(account, 1)
	_ = a.searchShards(ctx, a.downloadSearches, keys, files) // The check of the references decides between 404 and 503.
	return files[0], nil
}

// isArchived reports whether an intact bundle of this site is known to hold the file.
func (a *archiveReader) isArchived(ctx context.Context, key ids.FileKey) bool {
	files := make([]blob.ArchivedFile, 1)
	if a.hasArchive() {
		ctx, cancel := context.WithTimeout(ctx, uploadSearchTimeout)
		defer cancel()
		_ = a.searchShards(ctx, a.downloadSearches, []ids.FileKey{key}, files) // No upload fails for a shard without a leader.
	}
	return isIntact(files[0])
}

// findInEnvelope returns one element per key, which is nil unless the envelope's shard has answered with a location.
// envelope may be the zero value.
func (a *archiveReader) findInEnvelope(ctx context.Context, envelope ids.EnvelopeKey, keys []ids.FileKey) (files []blob.ArchivedFile) {
	if envelope == (ids.EnvelopeKey{}) {
		return make([]blob.ArchivedFile, len(keys))
	}
	ctx, cancel := context.WithTimeout(ctx, downloadSearchTimeout)
	defer cancel()
	for page := range slices.Chunk(keys, shard.MaxCleanupKeys) {
		request := newFilteredRequest(page, shard.FileFilter_FILE_FILTER_ARCHIVED)
		request.EnvelopeKey = envelope[:]
		reply, _ := a.callShard(ctx, a.getShard(envelope), request) // nil after an error
		for _, key := range page {
			files = append(files, a.selectLocation(reply, key))
		}
	}
	return files
}

func isIntact(file blob.ArchivedFile) bool { return file != nil && !file.IsDamaged() }

// searchShards fills the nil elements of files, and replaces damaged ones by intact ones. It fails unless every shard has answered for those that stay nil or damaged.
func (a *archiveReader) searchShards(ctx context.Context, batcher *referenceBatcher, keys []ids.FileKey, files []blob.ArchivedFile) (failure error) {
	lookups := &referenceLookups{batcher: batcher}
	for index, key := range keys {
		if !isIntact(files[index]) {
			lookups.startLookup(key)
		}
	}
	for index, key := range keys {
		if isIntact(files[index]) {
			continue
		}
		batch := lookups.startLookup(key).batch
		select {
		case <-batch.finished:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		if found := a.selectLocation(batch.reply, key); files[index] == nil || isIntact(found) {
			files[index] = found
		}
		if !isIntact(files[index]) && batch.err != nil {
			failure = batch.err
		}
	}
	return failure
}

// selectLocation prefers an undamaged bundle. reply may be nil.
func (a *archiveReader) selectLocation(reply *shard.FileReply, key ids.FileKey) (file blob.ArchivedFile) {
	for _, location := range reply.GetLocations() {
		if location.IsValid() && ids.FileKey(location.FileKey) == key && (file == nil || file.IsDamaged()) {
			file = archivedFile{a, location}
		}
	}
	return file
}

// archivedFile implements blob.ArchivedFile.
type archivedFile struct {
	reader   *archiveReader
	location *shard.FileLocation
}

func (f archivedFile) GetSize() int64 { return f.location.Size }

func (f archivedFile) IsDamaged() bool { return f.location.IsDamaged }

func (f archivedFile) ReadRange(ctx context.Context, offset, length int64) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, archiveReadTimeout)
	defer cancel()
	return runArchiveRead(ctx, f.reader, func(archive *sitearchive.Archive) ([]byte, error) { return f.readBundle(ctx, archive, offset, length) })
}

// runArchiveRead runs read in one of the node's slots, unless the archive is known to hang.
func runArchiveRead[Result any](ctx context.Context, reader *archiveReader, read func(*sitearchive.Archive) (Result, error)) (zero Result, err error) {
	archive, err := reader.options.Archives.GetArchive()
	if archive == nil {
		return zero, errors.Join(errors.New("no archive is open"), err)
	}
	if err := archive.CheckNotStalled(); err != nil {
		return zero, err
	}
	if err := reader.readSlots.Acquire(ctx, 1); err != nil {
		return zero, err
	}
	defer reader.readSlots.Release(1)
	return sitearchive.RunRequest(ctx, archive, func() (Result, error) { return read(archive) })
}

func (f archivedFile) readBundle(ctx context.Context, archive *sitearchive.Archive, offset, length int64) ([]byte, error) {
	content, err := bundle.OpenFile(ctx, func(ctx context.Context, offset, length int64) (io.ReadCloser, error) {
		return archive.Store.Get(ctx, f.getBundleKey(archive), offset, length)
	}, shardhost.GetBundleFile(f.location), offset, length)
	var data []byte
	if err == nil {
		defer content.Close()
		data = make([]byte, max(length, 0))
		_, err = io.ReadFull(content, data)
	}
	f.reportFailure(ctx, err)
	if f.location.IsDamaged && (errors.Is(err, bundle.ErrDamaged) || errors.Is(err, objectstore.ErrNotFound)) && archive.CheckIdentity(ctx) == nil {
		err = fmt.Errorf("%w: %w", blob.ErrNotInArchive, err)
	}
	return data, err
}

func (f archivedFile) getBundleKey(archive *sitearchive.Archive) string {
	return archive.GetBundleKey(ids.EnvelopeKey(f.location.EnvelopeKey), f.location.BundleName)
}

// reportFailure lets the shard's leader tell a damaged or unreadable bundle from an outage of the store. err may be nil.
func (f archivedFile) reportFailure(ctx context.Context, err error) {
	if err != nil && ctx.Err() == nil && !f.location.IsDamaged {
		f.reader.options.ReportBundleDamage(ids.EnvelopeKey(f.location.EnvelopeKey))
	}
}

// FindEvictable implements blob.Records.
func (r *fileRecords) FindEvictable(ctx context.Context, keys []ids.FileKey) (isEvictable []bool, err error) {
	if err := r.searchSlots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer r.searchSlots.Release(1)
	for page := range slices.Chunk(keys, shard.MaxCleanupKeys) {
		archived, err := r.findSiteReferences(ctx, newFilteredRequest(page, shard.FileFilter_FILE_FILTER_ARCHIVED))
		needed := archived
		if err == nil && slices.Contains(archived.IsReferenced, true) {
			needed, err = r.findSiteReferences(ctx, newFilteredRequest(page, shard.FileFilter_FILE_FILTER_HOT_ONLY))
		}
		if err != nil {
			return nil, err
		}
		for index := range page {
			isEvictable = append(isEvictable, archived.IsReferenced[index] && !needed.IsReferenced[index])
		}
	}
	return isEvictable, nil
}

// applyFilter returns this node's answer to request. indexesByShard holds the indexes of the files that each led shard lists.
func (r *fileRecords) applyFilter(ctx context.Context, request *shard.FileRequest, indexesByShard map[ids.Shard][]int) (*shard.FileReply, error) {
	reply := newEmptyFileReply(request)
	for id, indexes := range indexesByShard {
		if request.Filter == shard.FileFilter_FILE_FILTER_UNSPECIFIED {
			for _, index := range indexes {
				reply.IsReferenced[index] = true
			}
			continue
		}
		err := r.options.Shards.ReadShard(ctx, id, func(rows shard.Reader) {
			locators := shardhost.NewLocatorIndex(rows)
			for _, index := range indexes {
				reply.IsReferenced[index] = locators.ApplyFilter(request, ids.FileKey(request.Files[index].Key), reply) || reply.IsReferenced[index]
			}
		})
		if err != nil {
			return nil, err
		}
	}
	return reply, nil
}
