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
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"serafin.example/store/internal/archive/bundle"
	"serafin.example/store/internal/archive/sitearchive"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/base/watchdog"
	"serafin.example/store/internal/flow/admission"
	"serafin.example/store/internal/store/shardhost"
)

const (
	// A check ends if bundleProgressSize bytes take over bundleStallTimeout. The read of the record then gets its files from the peer site.
	bundleStallTimeout = 2 * time.Second
	bundleProgressSize = 1 << 20
	// bundleCheckTimeout is a request's wait for a check, which then continues for its repeat.
	bundleCheckTimeout = 3 * time.Second
	// As for a hot file, a check that took over slowCheckDuration is reused for recentCheckAge.
	slowCheckDuration = time.Second
	recentCheckAge    = time.Minute
	recentCheckCount  = 4096
)

// bundleCheck is one pass over the roots of a bundle. Its other fields are set once finished is closed.
type bundleCheck struct {
	finished   chan struct{}
	isIntact   map[ids.Hash]bool
	expiryTime time.Time
}

// bundleCheckTable holds the running checks, and the slow ones that have ended.
type bundleCheckTable struct {
	mutex  sync.Mutex
	checks *lru.Cache[ids.Hash, *bundleCheck]
}

func newBundleCheckTable() *bundleCheckTable {
	checks, _ := lru.New[ids.Hash, *bundleCheck](recentCheckCount) // The size is positive.
	return &bundleCheckTable{checks: checks}
}

// startCheck returns the check of key that runs or is reusable. Otherwise it starts run, whose result is by root.
func (t *bundleCheckTable) startCheck(key ids.Hash, run func() (isIntact map[ids.Hash]bool, err error)) *bundleCheck {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if check, isFound := t.checks.Get(key); isFound && (check.expiryTime.IsZero() || time.Now().Before(check.expiryTime)) {
		return check
	}
	check, startTime := &bundleCheck{finished: make(chan struct{})}, time.Now()
	t.checks.Add(key, check)
	go func() {
		defer close(check.finished)
		isIntact, err := run()
		t.mutex.Lock()
		defer t.mutex.Unlock()
		check.isIntact, check.expiryTime = isIntact, time.Now().Add(recentCheckAge)
		if err != nil || time.Since(startTime) <= slowCheckDuration {
			t.checks.Remove(key)
		}
	}()
	return check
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
	keys := make([]ids.FileKey, len(files))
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
	check := a.bundleChecks.startCheck(ids.Hash(digest.Sum(nil)), func() (map[ids.Hash]bool, error) { return a.verifyRoots(longest) })
	select {
	case <-check.finished:
	case <-time.After(bundleCheckTimeout):
		return nil, problem.Unavailablef(problem.ReasonFileUnavailable, "the files of envelope %s are still being read from the archive", envelope.GetID())
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
	return slices.DeleteFunc(files, func(file ids.FileInfo) bool {
		root, isListed := rootsByFile[file.Key]
		return isListed && check.isIntact[root]
	}), nil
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
