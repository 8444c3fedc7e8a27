package gc

// This file answers ACTION_FIND for the shards that this node leads.

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"golang.org/x/sync/errgroup"

	"serafin.example/store/internal/archive/bundle"
	"serafin.example/store/internal/archive/objectstore"
	"serafin.example/store/internal/archive/sitearchive"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/records/shard"
	"serafin.example/store/internal/store/shardhost"
)

const (
	// leadershipTimeout is the wait after which a node answers without one of its shards.
	leadershipTimeout = 2 * time.Second
	identityTimeout   = 3 * time.Second
	// A node starts verifications for half of verificationTimeout, and abandons them at its end.
	verificationTimeout = 50 * time.Second
	// maxBundleReads bounds a node's concurrent requests to the archive.
	maxBundleReads = 8
)

// bundledFile is a file of a request, and its location in the bundle of the only envelope of one shard that lists it.
type bundledFile struct {
	index    int
	location *shard.FileLocation
}

func (s *Service) serveSearch(request *Request) (*Reply, error) {
	keys, err := decodeKeys(request.FileKeys)
	if err != nil {
		return nil, err
	}
	reply, bundled, err := s.readNeeds(keys, request.Epoch)
	if err != nil || !request.VerifiesBundles || len(bundled) == 0 {
		return reply, err
	}
	isVerified, err := s.verifyBundles(bundled)
	if reply.HasArchiveFailed = err != nil; err != nil {
		slog.Warn("eviction is postponed, because the archive cannot be read", "error", err)
	}
	for position, file := range bundled {
		if err != nil || !isVerified[position] {
			reply.Needs[file.index] = FileNeed_FILE_NEED_HOT
		}
	}
	return reply, nil
}

// readNeeds reads snapshots, so it delays no group. It omits a shard that is not in sync or has not committed epoch.
func (s *Service) readNeeds(keys []ids.FileKey, epoch uint64) (reply *Reply, bundled []bundledFile, err error) {
	ctx, cancel := context.WithTimeout(s.ctx, leadershipTimeout)
	defer cancel()
	attachment, search := s.options.Archives.GetAttachment(), shardhost.NewReferenceSearch(keys)
	reply = &Reply{Needs: make([]FileNeed, len(keys)), IsEvictionEnabled: attachment.IsEvictionEnabled}
	for _, snapshot := range s.options.Shards.OpenIndexSnapshots(ctx, nil, []byte{0xff}) {
		if snapshot.State == shard.IndexComplete && shard.ReadHeader(snapshot).GetCleanupEpoch() >= epoch {
			locators := shardhost.NewLocatorIndex(snapshot)
			reply.Shards = append(reply.Shards, uint32(snapshot.Shard))
			err = errors.Join(err, search.VisitReferences(snapshot, func(index int) {
				need := FileNeed_FILE_NEED_HOT
				if attachment.IsEvictionEnabled && reply.Needs[index] != need {
					if _, location := locators.CheckHotNeed(keys[index]); location != nil && location.ArchiveId == attachment.ID {
						need, bundled = FileNeed_FILE_NEED_BUNDLE, append(bundled, bundledFile{index, location})
					}
				}
				reply.Needs[index] = need
			}))
		}
		snapshot.Close()
	}
	return reply, bundled, err
}

// verifyBundles reports for each of files whether the archive has returned bytes with its SHA-256. It fails unless the
// store is this site's archive both before and after the reads.
func (s *Service) verifyBundles(files []bundledFile) (isVerified []bool, err error) {
	archive, err := s.options.Archives.GetArchive()
	if archive == nil {
		return nil, errors.Join(errors.New("no archive is open"), err)
	}
	if err := s.checkIdentity(archive); err != nil {
		return nil, err
	}
	positionsByEnvelope := map[ids.EnvelopeKey][]int{}
	for position, file := range files {
		if key := ids.EnvelopeKey(file.location.EnvelopeKey); file.location.ArchiveId == archive.ID {
			positionsByEnvelope[key] = append(positionsByEnvelope[key], position)
		}
	}
	ctx, cancel := context.WithTimeout(s.ctx, verificationTimeout)
	defer cancel()
	var reads errgroup.Group
	reads.SetLimit(maxBundleReads)
	isVerified = make([]bool, len(files))
	startTime := time.Now()
	for key, positions := range positionsByEnvelope {
		if time.Since(startTime) > verificationTimeout/2 {
			break
		}
		reads.Go(func() error {
			manifest, err := s.readBundle(ctx, archive, key, files[positions[0]].location.BundleName)
			if err != nil {
				return fmt.Errorf("bundle of envelope %s: %w", key.GetID(), err)
			}
			for _, position := range positions {
				expected := shardhost.GetBundleFile(files[position].location)
				actual, _ := manifest.Files.Find(expected.Hash)
				isVerified[position] = actual == expected
			}
			return nil
		})
	}
	if err := reads.Wait(); err != nil {
		slog.Warn("eviction is postponed for the files of a bundle that did not verify", "error", err)
	}
	return isVerified, s.checkIdentity(archive)
}

func (s *Service) checkIdentity(archive *sitearchive.Archive) error {
	ctx, cancel := context.WithTimeout(s.ctx, identityTimeout)
	defer cancel()
	_, err := sitearchive.RunRequest(ctx, archive, func() (struct{}, error) { return struct{}{}, archive.CheckIdentity(ctx) })
	return err
}

// readBundle verifies a whole bundle past the page cache, and reports damage to the archiver.
func (s *Service) readBundle(ctx context.Context, archive *sitearchive.Archive, key ids.EnvelopeKey, bundleName string) (*bundle.Manifest, error) {
	name, err := bundle.ParseName(bundleName)
	if err != nil {
		return nil, err
	}
	if err := s.archiveSlots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer s.archiveSlots.Release(1)
	manifest, err := sitearchive.RunRequest(ctx, archive, func() (*bundle.Manifest, error) {
		content, err := archive.Store.GetUncached(ctx, archive.GetBundleKey(key, bundleName))
		if err != nil {
			return nil, err
		}
		defer content.Close()
		return bundle.VerifyWithoutRecord(content, name)
	})
	if errors.Is(err, bundle.ErrDamaged) || errors.Is(err, objectstore.ErrNotFound) {
		s.options.ReportBundleDamage(key)
	}
	return manifest, err
}
