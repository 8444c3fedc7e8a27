package backup

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/cli/backup/clusterapi"
	"serafin.example/store/internal/cli/backup/repository"
	"serafin.example/store/internal/domain/backupapi"
)

const (
	// maxUploadBytes bounds the bytes in flight, so that each upload crosses the link within a node's timeout.
	maxUploadBytes = 64 << 20
	// minUploadCharge bounds the number of uploads to what one node admits.
	minUploadCharge = 256 << 10
	// maxLoadedBytes bounds the memory and the temporary files of the envelopes that wait for the cluster.
	maxLoadedBytes = 128 << 20
	// maxEnvelopeUploadCount bounds the concurrent uploads of one envelope.
	maxEnvelopeUploadCount = 4
)

// errConflict is wrapped by the error for an envelope that the cluster has in a state which a restore must not change.
var errConflict = errors.New("not restored")

// restoreEntry reports what a repeat would not change. It returns any other error, which leaves a full restore unfinished.
func (r *restore) restoreEntry(ctx context.Context, entry repository.Entry) error {
	if err := r.batches.startJob(ctx); err != nil {
		return err
	}
	defer r.batches.endJob()
	var outcome Outcome
	transfer := func() (err error) {
		outcome, err = r.transferEntry(ctx, entry)
		return err
	}
	err := r.retryWhileDisksAreFull(ctx, func() error {
		if r.lock == nil {
			return transfer()
		}
		return r.lock.runJob(ctx, transfer)
	})
	switch {
	case err == nil:
		r.countEnvelope(entry.Key, outcome)
	case errors.Is(err, errConflict) || errors.Is(err, errPruned) || clusterapi.GetReason(err) == problem.ReasonForked ||
		errors.Is(err, repository.ErrDamaged) && r.options.SkipsDamage:
		r.reportEnvelope(entry.Key, err)
	default:
		return fmt.Errorf("envelope %s: %w", entry.Key.GetID(), err)
	}
	return nil
}

func (r *restore) transferEntry(ctx context.Context, entry repository.Entry) (Outcome, error) {
	tombstone, err := r.findEffectiveTombstone(ctx, entry, r.options.Selection)
	if err != nil {
		return "", err
	}
	if tombstone != nil {
		if relation, err := r.submitRecord(ctx, tombstone); relation != backupapi.Purged {
			return OutcomeUnchanged, err
		}
		return OutcomePurged, nil
	}
	live, err := r.readLiveRecord(ctx, entry)
	name, _ := entry.FindNewestBundle()
	isNamed := len(r.options.EnvelopeIDs) > 0
	switch {
	case err != nil:
		return "", err
	case live.GetTombstone() != nil && (isNamed || entry.HasTombstone):
		return "", describeConflict(backupapi.Purged)
	case live.GetTombstone() != nil:
		return OutcomePurged, nil
	case live.HasStep(name.Version, name.StepHash[:]) && !isNamed:
		if name.IsOpen && r.isContinuation {
			return OutcomeUnchanged, r.writeNote("Envelope %s is open in the backup, and was restored at version %d before.", entry.Key.GetID(), name.Version)
		}
		return OutcomeUnchanged, nil
	}
	loaded, release, err := r.loadEnvelope(ctx, entry)
	if err != nil {
		return "", err
	}
	defer release()
	return r.transferEnvelope(ctx, loaded, backupapi.CompareRecords(loaded.Record, live))
}

// readLiveRecord returns nil also for an envelope that an interrupted restore has left partial.
func (r *restore) readLiveRecord(ctx context.Context, entry repository.Entry) (*backupapi.Record, error) {
	live, err := r.Cluster.ReadRecord(ctx, entry.Key.GetOrigin(), entry.Key)
	if clusterapi.GetReason(err) == problem.ReasonEnvelopePartial {
		return nil, nil
	}
	return live, err
}

// loadEnvelope keeps its transfer slot until the envelope fits into maxLoadedBytes.
func (r *restore) loadEnvelope(ctx context.Context, entry repository.Entry) (loaded *repository.Envelope, release func(), err error) {
	var size int64
	err = runInSlot(ctx, r.transferSlots, func() error {
		return r.readNewestBundle(ctx, entry, func(name repository.BundleName) (err error) {
			if loaded, err = r.Repository.LoadEnvelope(ctx, entry, name, r.sealKeys); err != nil {
				return err
			}
			size = min(loaded.GetSize(), maxLoadedBytes)
			if err = r.loadedBytes.Acquire(ctx, size); err != nil {
				loaded.Close()
			}
			return err
		})
	})
	return loaded, func() {
		loaded.Close()
		r.loadedBytes.Release(size)
	}, err
}

// transferEnvelope uploads the files also of an envelope that is present, because the cluster may have lost one.
func (r *restore) transferEnvelope(ctx context.Context, loaded *repository.Envelope, relation backupapi.Relation) (Outcome, error) {
	record := loaded.Record
	switch {
	case relation == backupapi.Present:
		return OutcomeUnchanged, r.uploadFiles(ctx, loaded)
	case relation != backupapi.Missing:
		return "", describeConflict(relation)
	case record.IsOpen() && !r.options.IsDataLossConfirmed:
		return "", errors.New("it is open, so it needs --confirm-data-loss")
	case record.IsOpen():
		// The name precedes the import, which the cluster may apply although its answer never arrives.
		if err := r.writeNote("Envelope %s is open, and is being restored at version %d.", record.GetKey().GetID(), len(record.Steps)); err != nil {
			return "", err
		}
	}
	relation, err := r.submitEnvelope(ctx, loaded)
	if problem.HasCode(err, problem.FileNotFound) {
		r.uploadedFiles.forgetAll() // Cleanup has deleted a file since its upload.
		relation, err = r.submitEnvelope(ctx, loaded)
	}
	switch {
	case err != nil:
		return "", err
	case relation != backupapi.Present:
		return "", describeConflict(relation)
	case record.IsOpen():
		return OutcomeRestoredOpen, nil
	}
	return OutcomeRestored, nil
}

func describeConflict(relation backupapi.Relation) error {
	if relation == backupapi.Purged {
		return fmt.Errorf("%w: the cluster has purged it, and no restore undoes that; use `serafin backup export`, or a new cluster", errConflict)
	}
	return fmt.Errorf("%w: the cluster has other steps than the backup; `serafin backup export` writes those of the backup", errConflict)
}

func (r *restore) submitEnvelope(ctx context.Context, loaded *repository.Envelope) (backupapi.Relation, error) {
	if err := r.importSealKeys(ctx, loaded.SealKeys); err != nil {
		return "", err
	}
	if err := r.uploadFiles(ctx, loaded); err != nil {
		return "", err
	}
	r.batches.envelopeCount.Add(1)
	return r.submitRecord(ctx, loaded.Record)
}

func (r *restore) submitRecord(ctx context.Context, record *backupapi.Record) (backupapi.Relation, error) {
	var signature string
	if record.NeedsSignature() {
		authority, err := r.getRecordSigner()
		if err == nil {
			signature, err = authority.SignRecord(record)
		}
		if err != nil {
			return "", fmt.Errorf("sign the record, which has no seal: %w", err)
		}
	}
	return r.Cluster.RestoreRecord(ctx, record, signature)
}

func (r *restore) uploadFiles(ctx context.Context, loaded *repository.Envelope) error {
	// The uploads do not cancel each other, because another envelope may wait for one.
	var uploads errgroup.Group
	uploads.SetLimit(maxEnvelopeUploadCount)
	for _, file := range loaded.Record.ListFiles() {
		uploads.Go(func() error {
			return r.uploadedFiles.runWork(file.Key, func() error {
				charge := min(max(file.Size, minUploadCharge), maxUploadBytes)
				if err := r.uploadBytes.Acquire(ctx, charge); err != nil {
					return err
				}
				defer r.uploadBytes.Release(charge)
				r.batches.byteCount.Add(file.Size)
				return r.Cluster.UploadFile(ctx, loaded.Record.GetKey(), file.Key.GetHash(), loaded.OpenFile(file.Key.GetHash()))
			})
		})
	}
	return uploads.Wait()
}
