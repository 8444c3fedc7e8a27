package coordinator

// This file checks the archived files of a record. See docs/archive.md.

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"serafin.example/store/internal/archive/bundle"
	"serafin.example/store/internal/archive/sitearchive"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/syncutil"
	"serafin.example/store/internal/base/watchdog"
	"serafin.example/store/internal/flow/admission"
	"serafin.example/store/internal/store/shardhost"
)

const (
	// A check ends if bundleProgressSize bytes take over bundleStallTimeout. The read of the record then gets its files from the peer site.
	bundleStallTimeout     = 2 * time.Second
	bundleProgressSize     = 1 << 20
	sharedBundleCheckCount = 4096
)

// bundleCheckTable shares the passes over the roots of a bundle, whose results say by root whether it is intact.
type bundleCheckTable = syncutil.SharedRuns[ids.Hash, map[ids.Hash]bool]

func newBundleCheckTable() *bundleCheckTable {
	return syncutil.NewSharedRuns[ids.Hash, map[ids.Hash]bool](sharedBundleCheckCount)
}

// newRecordCheck returns the check of the files of an envelope's record. It promotes no file that this site's bundle can deliver.
func (s *EnvelopeService) newRecordCheck(key ids.EnvelopeKey) fileCheck {
	if !s.hasArchive() {
		return s.options.Files.Resolver.Check
	}
	return func(ctx context.Context, files []ids.FileInfo) error {
		return s.options.Files.Resolver.CheckWithArchive(ctx, files, func(missing []ids.FileInfo) ([]ids.FileInfo, error) {
			return s.archive.verifyFiles(ctx, key, missing)
		})
	}
}

// verifyFiles returns those of files that it could not read from the envelope's bundle. Of the files that are prefixes
// of one root, it reads only the longest.
func (a *archiveReader) verifyFiles(ctx context.Context, envelope ids.EnvelopeKey, files []ids.FileInfo) (unverified []ids.FileInfo, err error) {
	keys, minCheckNumber := make([]ids.FileKey, len(files)), a.bundleChecks.GetNextNumber()
	for index, file := range files {
		keys[index] = file.Key
	}
	longestByRoot, rootsByFile, bundleName := map[ids.Hash]archivedFile{}, map[ids.FileKey]ids.Hash{}, ""
	for index, found := range a.findInEnvelope(ctx, envelope, keys) {
		file, isFound := found.(archivedFile)
		if !isFound {
			continue
		}
		// A repair may replace the bundle between two pages of the search.
		if bundleName = cmp.Or(bundleName, file.location.BundleName); file.location.BundleName == bundleName {
			root := ids.Hash(file.location.RootHash)
			if longest, isListed := longestByRoot[root]; !isListed || file.GetSize() > longest.GetSize() {
				longestByRoot[root] = file
			}
			rootsByFile[keys[index]] = root
		}
	}
	if len(longestByRoot) == 0 {
		return files, nil
	}
	admission.ReleaseTicket(ctx) // No step may queue behind a wait for the archive.
	longest := slices.SortedFunc(maps.Values(longestByRoot), func(first, second archivedFile) int {
		return cmp.Or(cmp.Compare(first.location.RootOffset, second.location.RootOffset), cmp.Compare(first.location.RootSize, second.location.RootSize))
	})
	digest := sha256.New()
	fmt.Fprint(digest, a.options.Archives.GetAttachment(), envelope, bundleName, longest[0].IsDamaged())
	for _, file := range longest {
		digest.Write(file.location.FileKey)
	}
	isIntact, err := a.awaitBundleCheck(ctx, ids.Hash(digest.Sum(nil)), minCheckNumber, longest)
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(files, func(file ids.FileInfo) bool {
		root, isListed := rootsByFile[file.Key]
		return isListed && isIntact[root]
	}), nil
}

// awaitBundleCheck has no timeout, because a check ends if it stalls. Other requests may share the check, so it outlives ctx.
func (a *archiveReader) awaitBundleCheck(ctx context.Context, key ids.Hash, minNumber syncutil.RunNumber, files []archivedFile) (isIntact map[ids.Hash]bool, err error) {
	results := make(chan map[ids.Hash]bool, 1)
	go func() {
		result, err := a.bundleChecks.GetResult(ctx, key, minNumber, func() map[ids.Hash]bool {
			result, _ := a.verifyRoots(files) // The roots after a failure count as not intact.
			return result
		})
		if err == nil {
			results <- result
		}
	}()
	err = watchdog.RunUntimed(ctx, func() error {
		select {
		case isIntact = <-results:
			return nil
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	})
	return isIntact, err
}

// verifyRoots reads files, which are sorted by their offsets in one bundle, with one request. Damage to one root fails no other.
func (a *archiveReader) verifyRoots(files []archivedFile) (isIntact map[ids.Hash]bool, err error) {
	ctx, cancel := watchdog.WithTimeout(context.Background(), bundleStallTimeout)
	defer cancel()
	return runArchiveRead(ctx, a, func(archive *sitearchive.Archive) (map[ids.Hash]bool, error) {
		stream := &bundleStream{ctx: ctx, position: files[0].location.RootOffset}
		body, err := archive.Store.Get(ctx, files[0].getBundleKey(archive), stream.position, shardhost.GetBundleFile(files[len(files)-1].location).GetEndOffset()-stream.position)
		if files[0].reportFailure(ctx, err); err != nil {
			return nil, err
		}
		defer body.Close()
		stream.body = body
		isIntact := map[ids.Hash]bool{}
		for _, file := range files {
			content, err := bundle.OpenFile(ctx, stream.openRange, shardhost.GetBundleFile(file.location), 0, file.GetSize())
			if err == nil {
				_, err = io.Copy(io.Discard, content)
			}
			if file.reportFailure(ctx, err); err != nil && !errors.Is(err, bundle.ErrDamaged) {
				return isIntact, err
			}
			isIntact[ids.Hash(file.location.RootHash)] = err == nil
		}
		return isIntact, nil
	})
}

// bundleStream serves ascending ranges of a bundle from one response.
type bundleStream struct {
	ctx      context.Context
	body     io.Reader
	position int64
	// unreportedSize counts the bytes since the last report of progress.
	unreportedSize int
}

func (s *bundleStream) Read(buffer []byte) (int, error) {
	count, err := s.body.Read(buffer)
	s.position += int64(count)
	if s.unreportedSize += count; s.unreportedSize >= bundleProgressSize {
		s.unreportedSize = 0
		watchdog.ReportProgress(s.ctx)
	}
	return count, err
}

// openRange is a bundle.RangeFunc.
func (s *bundleStream) openRange(_ context.Context, offset, length int64) (io.ReadCloser, error) {
	_, err := io.CopyN(io.Discard, s, offset-s.position)
	return io.NopCloser(io.LimitReader(s, length)), err
}
