package archiver

// This file finds or writes the bundle of one envelope.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"

	"serafin.example/store/internal/archive/bundle"
	"serafin.example/store/internal/archive/objectstore"
	"serafin.example/store/internal/archive/sitearchive"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/base/watchdog"
	"serafin.example/store/internal/domain/storeapi"
	"serafin.example/store/internal/files/pack"
	"serafin.example/store/internal/records/shard"
)

// foundBundle is a bundle that the archive has, whether or not a locator names it.
type foundBundle struct {
	sitearchive.StoredBundle
	// table is empty if the manifest is damaged.
	table    bundle.FileTable
	isIntact bool
	// isUnreadable means that two reads have failed while the store has answered.
	isUnreadable bool
}

func (b foundBundle) mayContainAnyFile() bool { return b.isUnreadable && len(b.table) == 0 }

// progressReader keeps the watchdog of ctx from expiring while bytes flow.
type progressReader struct {
	io.ReadCloser
	ctx context.Context
}

func (r progressReader) Read(buffer []byte) (int, error) {
	watchdog.ReportProgress(r.ctx)
	return r.ReadCloser.Read(buffer)
}

// progressReaderAt is progressReader for the body of an upload, which a store may read twice.
type progressReaderAt struct {
	io.ReaderAt
	ctx context.Context
}

func (r progressReaderAt) ReadAt(buffer []byte, offset int64) (int, error) {
	watchdog.ReportProgress(r.ctx)
	return r.ReaderAt.ReadAt(buffer, offset)
}

// verifyBundle reads the whole bundle. It returns nil and no error if that is missing or damaged.
func (s *session) verifyBundle(ctx context.Context, key ids.EnvelopeKey, name bundle.Name) (*bundle.Manifest, error) {
	return s.readBundle(ctx, key, name, func(body io.Reader) (*bundle.Manifest, error) { return bundle.VerifyWithoutRecord(body, name) })
}

func (s *session) readBundle(ctx context.Context, key ids.EnvelopeKey, name bundle.Name, read func(io.Reader) (*bundle.Manifest, error)) (manifest *bundle.Manifest, err error) {
	body, err := s.archive.Store.GetUncached(ctx, s.archive.GetBundleKey(key, name.String()))
	if err == nil {
		defer body.Close()
		manifest, err = read(progressReader{body, ctx})
	}
	if errors.Is(err, objectstore.ErrNotFound) || errors.Is(err, bundle.ErrDamaged) || err == nil && manifest.EnvelopeKey != key {
		return nil, nil
	}
	return manifest, err
}

// findBundles returns the bundles of an envelope, the largest first. The caller checks the identity afterwards.
func (s *session) findBundles(ctx context.Context, source *shard.ArchiveEnvelope) (found []foundBundle, err error) {
	for object, err := range s.archive.Store.List(ctx, s.archive.GetEnvelopePrefix(source.Key), "") {
		if err != nil {
			return nil, err
		}
		if stored, isBundle := s.archive.ParseObject(object); isBundle {
			found = append(found, foundBundle{StoredBundle: stored})
		}
	}
	for index := range found {
		each := &found[index]
		manifest, err := s.verifyBundle(ctx, source.Key, each.Name)
		if err != nil && ctx.Err() == nil {
			manifest, err = s.verifyBundle(ctx, source.Key, each.Name)
		}
		if each.isIntact = manifest != nil; !each.isIntact {
			verifyErr := err
			manifest, err = s.readBundle(ctx, source.Key, each.Name, bundle.ReadManifestWithoutRecord)
			if cause := cmp.Or(verifyErr, err); cause != nil {
				if each.isUnreadable, err = true, cmp.Or(context.Cause(ctx), s.checkIdentity(ctx)); err == nil {
					slog.Warn("the store cannot read a bundle", "key", s.archive.GetBundleKey(source.Key, each.Name.String()), "error", cause)
				}
			}
		}
		switch {
		case err != nil:
			return nil, err
		case manifest != nil:
			each.table = manifest.Files
		case each.Name.String() == source.Locator.GetBundleName():
			each.table = parseFileTable(source.Locator)
		}
	}
	slices.SortStableFunc(found, func(first, second foundBundle) int { return cmp.Compare(second.Size, first.Size) })
	return found, nil
}

// listRequiredFiles returns the files that this site may have evicted. The bundle of a new locator must contain them.
func listRequiredFiles(source *shard.ArchiveEnvelope, found []foundBundle) (required []ids.FileInfo) {
	located := parseFileTable(source.Locator)
	for _, file := range source.Files {
		if containsFile(located, file.Key) || slices.ContainsFunc(found, func(each foundBundle) bool { return each.mayContainAnyFile() || containsFile(each.table, file.Key) }) {
			required = append(required, file)
		}
	}
	return required
}

// selectCompleteBundle returns an intact bundle of the envelope's chain with all required files, or nil.
func selectCompleteBundle(source *shard.ArchiveEnvelope, found []foundBundle) *foundBundle {
	required := listRequiredFiles(source, found)
	for _, each := range found {
		lacksFile := func(file ids.FileInfo) bool { return !containsFile(each.table, file.Key) }
		if each.isIntact && each.Name.StepHash == source.StepHash && !slices.ContainsFunc(required, lacksFile) {
			return &each
		}
	}
	return nil
}

// archiveEnvelope is a locateFunc. It writes a bundle unless there is a complete one, or there never was one and the envelope is not due.
func (s *session) archiveEnvelope(ctx context.Context, source *shard.ArchiveEnvelope) (*shard.Locator, error) {
	found, err := s.findBundles(ctx, source)
	if err != nil || len(found) == 0 && source.Locator == nil && source.TimeUnixMicro > s.getDueTime() {
		return nil, err
	}
	if complete := selectCompleteBundle(source, found); complete != nil {
		return s.newLocator(complete.Name, complete.Size, complete.table), nil
	}
	return s.writeBundle(ctx, source.Key, found, true)
}

// archiveNewEnvelope is archiveEnvelope without the listing, unless a file cannot be read or the write fails.
func (s *session) archiveNewEnvelope(ctx context.Context, source *shard.ArchiveEnvelope) (*shard.Locator, error) {
	if source.Locator == nil && source.TimeUnixMicro <= s.getDueTime() {
		if locator, err := s.writeBundle(ctx, source.Key, nil, false); err == nil {
			return locator, nil
		}
	}
	return s.archiveEnvelope(ctx, source)
}

// adoptBundle is like a locateFunc, but needs neither the peer nor a write. Without a complete bundle it takes the largest, as damaged.
// The locator of a bundle whose manifest is unreadable lists no file, and leads the repair back to that bundle.
func (s *session) adoptBundle(source *shard.ArchiveEnvelope, found []foundBundle) *shard.Locator {
	if complete := selectCompleteBundle(source, found); complete != nil {
		return s.newLocator(complete.Name, complete.Size, complete.table)
	}
	index := slices.IndexFunc(found, func(each foundBundle) bool { return len(each.table) > 0 })
	if index < 0 {
		index = slices.IndexFunc(found, foundBundle.mayContainAnyFile)
	}
	if index < 0 || source.Locator.GetArchiveId() == s.archive.ID {
		return nil
	}
	locator := s.newLocator(found[index].Name, found[index].Size, found[index].table)
	locator.IsDamaged = true
	return locator
}

// writeBundle returns nil and no error if the envelope has no files, or must not get its first bundle yet.
func (s *session) writeBundle(ctx context.Context, key ids.EnvelopeKey, found []foundBundle, mayOmitLostFiles bool) (*shard.Locator, error) {
	var source *shard.ArchiveEnvelope
	var record []byte
	err := s.readShard(ctx, func(rows shard.Reader) {
		source = shard.ReadArchiveEnvelope(rows, key)
		record = source.EncodeBundleRecord(rows)
	})
	if err != nil || len(source.Files) == 0 {
		return nil, err
	}
	if source.IsCreateTentative && source.Locator == nil && len(found) == 0 {
		return nil, nil
	}
	built, err := s.buildBundle(ctx, source, record, found, mayOmitLostFiles)
	if err != nil {
		return nil, err
	}
	defer built.Close()
	body := io.NewSectionReader(progressReaderAt{built.NewReader(), ctx}, 0, built.Size)
	if err := s.archive.Store.Put(ctx, s.archive.GetBundleKey(key, built.Name.String()), built.Size, body); err != nil {
		return nil, err
	}
	// The locator settles owed files, so the bundle may become the site's only copy without an eviction.
	if manifest, err := s.verifyBundle(ctx, key, built.Name); manifest == nil {
		return nil, fmt.Errorf("read the new bundle back: %w", cmp.Or(err, bundle.ErrDamaged))
	}
	return s.newLocator(built.Name, built.Size, built.Files), nil
}

// buildBundle never omits a required file.
func (s *session) buildBundle(ctx context.Context, source *shard.ArchiveEnvelope, record []byte, found []foundBundle, mayOmitLostFiles bool) (*bundle.Bundle, error) {
	required, tenant := listRequiredFiles(source, found), source.Key.GetTenant()
	input := bundle.Source{
		Header:         bundle.Header{EnvelopeKey: source.Key, Version: source.Version, StepHash: source.StepHash, Record: record},
		SpoolDirectory: s.options.SpoolDirectory, RunSpoolWrite: s.runSpoolWrite,
		Open: func(ctx context.Context, content bundle.Content) (io.ReadCloser, error) {
			body, err := s.openFile(ctx, source.Key, ids.FileInfo{Key: ids.NewFileKey(tenant, content.Hash), Size: content.Size}, found)
			return progressReader{body, ctx}, err
		},
		IsExternal: func(content bundle.Content) (isShared bool) {
			if key := ids.NewFileKey(tenant, content.Hash); !slices.Contains(required, ids.FileInfo{Key: key, Size: content.Size}) {
				_ = s.options.Shards.PeekShard(s.shard, func(rows shard.Reader) {
					isShared = shard.IsSharedFile(rows, key, source.Key)
				})
			}
			return isShared
		},
	}
	for files := source.Files; ; {
		input.Files = nil
		for _, file := range files {
			input.Files = append(input.Files, bundle.Content{Hash: file.Key.GetHash(), Size: file.Size})
		}
		built, err := bundle.Build(ctx, input)
		lost, isLost := errors.AsType[*storeapi.LostFilesError](err)
		if !isLost || !mayOmitLostFiles {
			return built, err
		}
		files = slices.DeleteFunc(files, func(file ids.FileInfo) bool {
			return slices.Contains(lost.Files, file) && !slices.Contains(required, file)
		})
		if len(files) == len(input.Files) {
			return nil, fmt.Errorf("repair the bundle: %w", err)
		}
		slog.Warn("archiving an envelope without a lost file", "envelope_id", source.Key.GetID().String(), "error", err)
	}
}

// runSpoolWrite leaves the disk its margin, so that archiving never makes a node refuse uploads.
func (s *Service) runSpoolWrite(byteCount int, write func() error) error {
	if !s.options.Packs.HasSpaceMargin() {
		return pack.ErrDiskFull
	}
	return s.options.Packs.RunChargedWrite(byteCount, write)
}

// openFile prefers an intact copy in one of found, so that only the damaged files of a bundle cross the link.
func (s *session) openFile(ctx context.Context, key ids.EnvelopeKey, file ids.FileInfo, found []foundBundle) (io.ReadCloser, error) {
	for _, each := range found {
		entry, isListed := each.table.Find(file.Key.GetHash())
		if !isListed || entry.IsExternal() {
			continue
		}
		getRange := func(ctx context.Context, offset, length int64) (io.ReadCloser, error) {
			return s.archive.Store.Get(ctx, s.archive.GetBundleKey(key, each.Name.String()), offset, length)
		}
		body, err := bundle.OpenFile(ctx, getRange, entry, 0, file.Size)
		if err == nil {
			_, err = io.Copy(io.Discard, progressReader{body, ctx})
			err = errors.Join(err, body.Close())
		}
		if err == nil {
			return bundle.OpenFile(ctx, getRange, entry, 0, file.Size)
		}
	}
	body, err := s.options.Files.Downloader.OpenWithoutStoring(ctx, key, file)
	if problem.HasCode(err, problem.NotFound) {
		return nil, &storeapi.LostFilesError{Files: []ids.FileInfo{file}}
	}
	return body, err
}
