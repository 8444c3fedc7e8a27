package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	lru "github.com/hashicorp/golang-lru/v2"

	"serafin.example/store/internal/archive/bundle"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/syncutil"
	"serafin.example/store/internal/cli/backup/clusterapi"
	"serafin.example/store/internal/cli/backup/repository"
	"serafin.example/store/internal/domain/backupapi"
	"serafin.example/store/internal/domain/custody"
)

// maxDownloadAttemptCount bounds the attempts for an envelope whose downloads end early.
const maxDownloadAttemptCount = 4

// envelopeCopier copies single envelopes and policies from the cluster to the repository. It is safe for concurrent use.
type envelopeCopier struct {
	Session
	progress *progress
	// lock is the one in whose jobs copySteps runs.
	lock *sharedLock
	// recorder is set once the run has started.
	recorder    *repository.Recorder
	isRepair    bool
	sealKeys    sealKeyCopier
	sharing     *sharingDetector
	storedRoots *oncePerFile
	// storedPolicies has the result of each latest update, and spares the repository a read for each shard's copy of a tenant's policy.
	storedPolicies *lru.Cache[ids.EnvelopeKey, *custody.Policy]
	policyMutexes  [maxActiveShardCount]syncutil.ChannelMutex
}

func newEnvelopeCopier(session Session, progress *progress, sharing *sharingDetector, isRepair bool) *envelopeCopier {
	return &envelopeCopier{
		Session: session, progress: progress, isRepair: isRepair, sealKeys: sealKeyCopier{session: session}, sharing: sharing,
		storedRoots: newOncePerFile(), storedPolicies: newFileCache[ids.EnvelopeKey, *custody.Policy](),
	}
}

// copySteps takes an entry that was listed before record was read. It deletes a bundle only once one that contains it is stored.
func (c *envelopeCopier) copySteps(ctx context.Context, site ids.Site, entry *repository.Entry, record *backupapi.Record) error {
	if entry.HasTombstone {
		return errors.New("the repository has its tombstone, but the cluster serves it; purge it again, or use a new repository")
	}
	equal, contained, foreign := classifyBundles(entry.Bundles, record)
	current, damaged, err := c.findIntactBundle(ctx, *entry, equal)
	if err == nil && current == nil {
		current, err = c.storeBundleWithRetries(ctx, site, entry, record)
	}
	if err == nil && current.IsSuperseded {
		err = c.Repository.MarkSuperseded(ctx, entry, *current, false)
	}
	for _, name := range append(contained, damaged...) {
		if err == nil && name.Name != current.Name {
			err = c.Repository.DeleteBundle(ctx, entry, name)
		}
	}
	if err != nil {
		return err
	}
	return c.checkForeignBundles(ctx, entry, foreign, record)
}

// findIntactBundle returns nil if there is none. Only a repair reads the bundles.
func (c *envelopeCopier) findIntactBundle(ctx context.Context, entry repository.Entry, names []repository.BundleName) (_ *repository.BundleName, damaged []repository.BundleName, _ error) {
	for _, name := range names {
		if !c.isRepair {
			return &name, nil, nil
		}
		roots, err := c.verifyBundleAndReferences(ctx, entry, name, *c.sealKeys.stored.Load(), c.storedRoots)
		for _, root := range roots {
			c.recorder.RecordRootReference(root.Key, entry.Key)
		}
		if !errors.Is(err, repository.ErrDamaged) {
			return &name, damaged, err
		}
		c.progress.printNote("Repairing envelope %s: %v", entry.Key.GetID(), err)
		damaged = append(damaged, name)
	}
	return nil, damaged, nil
}

// checkForeignBundles reports the steps that the cluster has lost. A restore still takes them unless the cluster has others in their place.
func (c *envelopeCopier) checkForeignBundles(ctx context.Context, entry *repository.Entry, names []repository.BundleName, live *backupapi.Record) (loss error) {
	for _, name := range names {
		if name.IsSuperseded {
			continue
		}
		stored, _, err := c.Repository.VerifyBundle(ctx, *entry, name, *c.sealKeys.stored.Load())
		switch {
		case repository.IsMissingObject(err):
		case err != nil:
			return err
		case backupapi.CompareRecords(stored, live) == backupapi.Missing:
			loss = fmt.Errorf("%w: the cluster has version %d, and the repository keeps version %d", errVanished, len(live.Steps), name.Version)
		default:
			if err := c.Repository.MarkSuperseded(ctx, entry, name, true); err != nil {
				return err
			}
			loss = fmt.Errorf("%w: the cluster has another branch than that of step %s, which the repository keeps", errVanished, name.StepHash)
		}
	}
	return loss
}

func (c *envelopeCopier) storeBundleWithRetries(ctx context.Context, site ids.Site, entry *repository.Entry, record *backupapi.Record) (*repository.BundleName, error) {
	for attemptCount := 1; ; attemptCount, site = attemptCount+1, site.GetPeer() {
		name, err := c.storeBundle(ctx, site, entry, record)
		if err == nil {
			c.progress.countEnvelope(entry.Key, OutcomeStored)
		}
		if !errors.Is(err, clusterapi.ErrDownloadInterrupted) || attemptCount == maxDownloadAttemptCount {
			return &repository.BundleName{Name: name, IsOpen: record.IsOpen()}, err
		}
	}
}

func (c *envelopeCopier) storeBundle(ctx context.Context, site ids.Site, entry *repository.Entry, record *backupapi.Record) (bundle.Name, error) {
	encoded, err := record.MarshalVT()
	if err != nil {
		return bundle.Name{}, err
	}
	last := record.GetLastStep()
	var lockErr error
	source := bundle.Source{
		Header: bundle.Header{EnvelopeKey: entry.Key, Version: last.Version, StepHash: ids.Hash(last.Hash), Record: encoded},
		IsExternal: func(root bundle.Content) bool {
			if !c.sharing.isShared(record, root) {
				return false
			}
			mayBeLost, err := c.lock.lock.MayLoseRoot(ctx, ids.NewFileKey(entry.Key.GetTenant(), root.Hash))
			lockErr = cmp.Or(lockErr, err)
			return !mayBeLost
		},
		Open: func(ctx context.Context, file bundle.Content) (io.ReadCloser, error) {
			return c.Cluster.OpenFile(ctx, site, entry.Key, file.Hash)
		},
	}
	for _, file := range record.ListFiles() {
		source.Files = append(source.Files, bundle.Content{Hash: file.Key.GetHash(), Size: file.Size})
	}
	built, err := bundle.Build(ctx, source)
	if err != nil {
		return bundle.Name{}, err
	}
	defer built.Close()
	if lockErr != nil {
		return bundle.Name{}, lockErr
	}
	for _, root := range repository.ListSharedRoots(entry.Key.GetTenant(), built.Files) {
		if err := c.storeSharedRoot(ctx, site, entry.Key, root); err != nil {
			return bundle.Name{}, fmt.Errorf("file %s: %w", root.Key.GetHash(), err)
		}
	}
	return built.Name, c.Repository.PutBundle(ctx, entry, built, record.IsOpen())
}

func (c *envelopeCopier) storeSharedRoot(ctx context.Context, site ids.Site, key ids.EnvelopeKey, root ids.FileInfo) error {
	if err := c.Repository.PutRootReference(ctx, root.Key, key); err != nil {
		return err
	}
	c.recorder.RecordRootReference(root.Key, key)
	storeOnce := func() error {
		if isStored, err := c.isRootStored(ctx, root); isStored || err != nil {
			return err
		}
		content, err := c.Cluster.OpenFile(ctx, site, key, root.Key.GetHash())
		if err != nil {
			return err
		}
		defer content.Close()
		if err = c.Repository.PutRoot(ctx, root, content); err == nil {
			c.progress.countOutcome(OutcomeSharedFiles)
		}
		return err
	}
	for {
		// Damage is the result of a concurrent verification, which this call has joined.
		if err := c.storedRoots.runWork(root.Key, storeOnce); !errors.Is(err, repository.ErrDamaged) {
			return err
		}
	}
}

func (c *envelopeCopier) isRootStored(ctx context.Context, root ids.FileInfo) (bool, error) {
	if !c.isRepair {
		return c.Repository.HasRoot(ctx, root.Key)
	}
	if err := c.Repository.CopyRoot(ctx, root, io.Discard); !errors.Is(err, repository.ErrDamaged) {
		return err == nil, err
	}
	return false, nil
}
