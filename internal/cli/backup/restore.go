package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/go-jose/go-jose/v4"
	"golang.org/x/sync/semaphore"

	"serafin.example/store/internal/base/syncutil"
	"serafin.example/store/internal/cli/backup/repository"
	"serafin.example/store/internal/domain/backupapi"
)

// Authority signs the key changes and the unsealed records of a restore. *admin.KeyAdministrator implements it.
type Authority interface {
	ImportSealKey(context.Context, jose.JSONWebKey) error
	SetRestore(ctx context.Context, repositoryID string) error
	SignRecord(*backupapi.Record) (string, error)
}

// RestoreOptions configures RestoreEnvelopes.
type RestoreOptions struct {
	Selection
	// OpenAuthority is called for each use, because the authority's token expires.
	OpenAuthority func() (Authority, error)
	// IsDataLossConfirmed allows open envelopes, which may have had later steps.
	IsDataLossConfirmed bool
	// SkipsDamage restores what is intact. Otherwise all selected objects are verified before the first change.
	SkipsDamage bool
}

type restore struct {
	*catalog
	options RestoreOptions
	// getRecordSigner opens the authority once, because signing needs no token.
	getRecordSigner func() (Authority, error)
	// lock is nil if the repository cannot be written.
	lock          *sharedLock
	batches       batchLimiter
	uploadedFiles *oncePerFile
	// isContinuation means that the cluster has an unfinished full restore of this repository, whose output may be lost.
	isContinuation bool
	fullDisks      fullDiskObserver
	// sealKeyMutex guards clusterSealKeys.
	sealKeyMutex    syncutil.ChannelMutex
	clusterSealKeys jose.JSONWebKeySet
	// These have the sizes Concurrency, maxLoadedBytes and maxUploadBytes.
	transferSlots, loadedBytes, uploadBytes *semaphore.Weighted
}

// RestoreEnvelopes adds the selected envelopes to the cluster. A repeat continues an interrupted restore.
func (s Session) RestoreEnvelopes(ctx context.Context, options RestoreOptions) (Report, error) {
	progress := s.startProgress("Restoring")
	c, err := s.readCatalog(ctx, progress)
	if err == nil {
		r := &restore{catalog: c, options: options, getRecordSigner: sync.OnceValues(options.OpenAuthority), uploadedFiles: newOncePerFile()}
		r.transferSlots, r.loadedBytes, r.uploadBytes = s.newTransferSlots(), semaphore.NewWeighted(maxLoadedBytes), semaphore.NewWeighted(maxUploadBytes)
		r.batches = batchLimiter{jobSlots: semaphore.NewWeighted(maxBatchEnvelopeCount), waitForCluster: r.waitUntilInSync}
		err = r.runRestore(ctx)
	}
	return progress.finishReport(err)
}

func (r *restore) runRestore(ctx context.Context) (err error) {
	cluster, err := r.Cluster.DescribeCluster(ctx)
	if err != nil {
		return err
	}
	if other := cluster.RestoringRepositoryID; r.options.isAll() && other != "" && other != r.Repository.GetID() {
		return fmt.Errorf("the cluster has an unfinished restore of another repository, %s; finish it, or run `serafin backup restore --abort`", other)
	}
	r.isContinuation = cluster.RestoringRepositoryID == r.Repository.GetID()
	if err := r.checkSelection(ctx); err != nil {
		return fmt.Errorf("nothing was restored: %w", err)
	}
	if err := r.acquireLock(ctx); err != nil {
		return err
	}
	if r.lock != nil {
		defer func() { err = cmp.Or(err, r.lock.releaseLock(ctx)) }()
	}
	if !r.options.isAll() {
		return r.importSelection(ctx, cluster)
	}
	if err := setRestore(ctx, r.options.OpenAuthority, r.Repository.GetID()); err != nil {
		return fmt.Errorf("start the restore: %w", err)
	}
	r.printNote("Restoring. Creates, purges and unknown ids answer 503 until the end.")
	if err = r.importSelection(ctx, cluster); err == nil {
		err = setRestore(ctx, r.options.OpenAuthority, "")
	}
	if err != nil {
		return fmt.Errorf("the restore is unfinished, so creates, purges and unknown ids answer 503; repeat this command, or end that with --abort: %w", err)
	}
	return nil
}

// AbortRestore ends the refusals of an unfinished full restore. The restored envelopes stay.
func (s Session) AbortRestore(ctx context.Context, openAuthority func() (Authority, error)) error {
	// A cluster of an earlier version refuses this request, and must not get the key change.
	if _, err := s.Cluster.DescribeCluster(ctx); err != nil {
		return err
	}
	return setRestore(ctx, openAuthority, "")
}

func setRestore(ctx context.Context, openAuthority func() (Authority, error), repositoryID string) error {
	authority, err := openAuthority()
	if err != nil {
		return err
	}
	return authority.SetRestore(ctx, repositoryID)
}

// acquireLock accepts a full or read-only repository. A concurrent prune can then fail an envelope, but not falsify it.
func (r *restore) acquireLock(ctx context.Context) error {
	lock := r.newSharedLock(r.progress, func() {})
	err := lock.startJob(ctx)
	if errors.Is(err, repository.ErrStore) {
		r.printNote("Restoring without a lock, so do not run prune meanwhile: %v", err)
		return ctx.Err()
	} else if err == nil {
		r.lock = lock
		lock.endJob()
		lock.startPolling(ctx)
	}
	return err
}

// checkSelection changes nothing.
func (r *restore) checkSelection(ctx context.Context) error {
	var openCount atomic.Int64
	err := r.verifySelection(ctx, r.options.Selection, func(ctx context.Context, entry repository.Entry, verifiedRoots *oncePerFile) error {
		needsConfirmation, err := r.checkEntry(ctx, entry, verifiedRoots)
		if needsConfirmation {
			openCount.Add(1)
		}
		if r.options.SkipsDamage && errors.Is(err, repository.ErrDamaged) {
			return nil // restoreEntry reports it.
		}
		return err
	})
	if err != nil {
		return err
	}
	r.checkCompleteness(r.options.Selection)
	if err = r.checkProblems(r.options.SkipsDamage); err == nil && openCount.Load() > 0 {
		return fmt.Errorf("%d of the envelopes were open at their last backup, and may have had later steps; --confirm-data-loss restores them without those", openCount.Load())
	}
	return err
}

func (r *restore) checkEntry(ctx context.Context, entry repository.Entry, verifiedRoots *oncePerFile) (needsConfirmation bool, err error) {
	tombstone, err := r.findEffectiveTombstone(ctx, entry, r.options.Selection)
	switch {
	case err != nil || tombstone != nil && len(r.options.EnvelopeIDs) == 0:
		return false, err
	case tombstone != nil && entry.HasOnlyTombstone():
		return false, errPruned
	case tombstone != nil:
		return false, fmt.Errorf("it was purged at %s; --purged-since restores it into a cluster that lacks its tombstone, and `serafin backup export` writes it to a file",
			getPurgeTime(tombstone).Format(time.RFC3339))
	}
	if name, _ := entry.FindNewestBundle(); name.IsOpen && !r.options.IsDataLossConfirmed {
		var live *backupapi.Record
		if err := r.retryWhileDisksAreFull(ctx, func() (err error) {
			live, err = r.readLiveRecord(ctx, entry)
			return err
		}); err != nil {
			return false, err
		}
		needsConfirmation = live.GetTombstone() == nil && !live.HasStep(name.Version, name.StepHash[:])
	}
	if r.options.SkipsDamage {
		return needsConfirmation, nil
	}
	return needsConfirmation, r.verifyNewestBundle(ctx, entry, verifiedRoots)
}

// importSelection imports the keys and policies first, so that no envelope is unverifiable or unprotected, and then the envelopes that signers wait for.
func (r *restore) importSelection(ctx context.Context, cluster backupapi.Cluster) error {
	r.clusterSealKeys = cluster.SealKeys
	if err := r.importSealKeys(ctx, r.sealKeys); err != nil {
		return err
	}
	r.setStage("Restoring holds and policies")
	if err := r.importPolicies(ctx, cluster); err != nil {
		return fmt.Errorf("restore holds and policies: %w", err)
	}
	for _, pass := range []struct {
		stage  string
		isOpen bool
	}{{"Restoring open envelopes", true}, {"Restoring finished envelopes", false}} {
		if _, err := r.visitEntries(ctx, pass.stage, r.options.Selection, pipelineFactor*r.Concurrency, func(ctx context.Context, entry repository.Entry) error {
			if name, _ := entry.FindNewestBundle(); name.IsOpen != pass.isOpen && !entry.MayBeOutdated {
				return nil // It belongs to the other pass. With a missing object, the two listings may disagree on that.
			}
			return r.restoreEntry(ctx, entry)
		}); err != nil {
			return err
		}
	}
	if count := r.getCount(OutcomeRestoredOpen); count > 0 {
		r.printNote("Possible data loss: %d open envelopes were restored as of their last backup. Their parties must repeat any later steps.", count)
	}
	return nil
}

// importSealKeys is safe for concurrent use.
func (r *restore) importSealKeys(ctx context.Context, stored jose.JSONWebKeySet) error {
	r.sealKeyMutex.Lock()
	defer r.sealKeyMutex.Unlock()
	for _, key := range stored.Keys {
		if len(r.clusterSealKeys.Key(key.KeyID)) > 0 {
			continue
		}
		authority, err := r.options.OpenAuthority()
		if err == nil {
			err = authority.ImportSealKey(ctx, key)
		}
		if err != nil {
			return fmt.Errorf("import the public seal keys: %w", err)
		}
		r.clusterSealKeys.Keys = append(r.clusterSealKeys.Keys, key)
	}
	return nil
}
