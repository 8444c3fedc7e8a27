package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/cli/backup/repository"
	"serafin.example/store/internal/domain/backupapi"
)

// checkUnscannedObjects follows a comparison of all shards, and checks the objects that no scan names.
func (r *run) checkUnscannedObjects(ctx context.Context) error {
	err := r.checkpoints.commitRun(ctx, time.Time{})
	if err == nil {
		err = r.openInventory(ctx)
	}
	if err == nil && !r.isIncomplete.Load() {
		err = r.recordPolicies(ctx)
	}
	if err != nil {
		return err
	}
	return visitConcurrently(ctx, r.Concurrency, r.inventory.ListIncompleteReferences(ctx), r.replaceMissingRoots)
}

// recordPolicies requires that the run has visited each policy that the cluster has.
func (r *run) recordPolicies(ctx context.Context) error {
	for entry, err := range r.inventory.ListPolicies(ctx, nil) {
		if err == nil && r.options.IsRepair {
			_, err = r.Repository.ReadPolicy(ctx, entry.Subject)
			err = r.reportIrreplaceableObject(r.inventory.IgnoreDamageOfPurgedPolicy(ctx, entry.Subject, err))
		}
		if err != nil {
			return err
		}
		if !entry.IsRecorded && (entry.MissingErr == nil || r.reportLoss(entry.MissingErr)) {
			r.recorder.RecordPolicy(entry)
		}
		if err := r.checkpoints.limitPendingRecords(ctx); err != nil {
			return err
		}
	}
	return nil
}

// reportLoss takes the damage of a missing object that the cluster cannot replace. It reports whether the inventory may drop the object.
func (r *run) reportLoss(damage error) bool {
	if r.options.IsRepair {
		r.reportProblem(fmt.Errorf("%w; the cluster cannot replace it, and it is not reported again", damage))
	} else {
		r.reportProblem(fmt.Errorf("%w; the cluster cannot replace it; put it back, or accept its loss with --repair", damage))
	}
	return r.options.IsRepair
}

// reportIrreplaceableObject returns any error other than damage. It deletes nothing, because a part of the object may be readable.
func (r *run) reportIrreplaceableObject(err error) error {
	if !errors.Is(err, repository.ErrDamaged) {
		return err
	}
	r.reportProblem(fmt.Errorf("%w; the cluster cannot replace it; put an intact copy back, or delete it and repeat --repair", err))
	return nil
}

func (r *run) replaceMissingRoots(ctx context.Context, key ids.EnvelopeKey) error {
	if err := r.checkpoints.limitPendingRecords(ctx); err != nil {
		return err
	}
	if err := r.lock.startJob(ctx); err != nil {
		return err
	}
	defer r.lock.endJob()
	entry, err := r.Repository.ReadEntry(ctx, r.source, key)
	for _, name := range entry.Bundles {
		if err == nil && !entry.IsPruned {
			roots, readErr := r.Repository.ReadSharedRoots(ctx, entry, name)
			// Damaged bundles are the job of a repair.
			err = cmp.Or(repository.IgnoreDamage(readErr), r.replaceRoots(ctx, entry, roots))
		}
	}
	return err
}

// replaceRoots takes the shared roots of a stored bundle of entry.
func (r *run) replaceRoots(ctx context.Context, entry repository.Entry, roots []ids.FileInfo) error {
	for _, root := range roots {
		switch err := r.copier.storeSharedRoot(ctx, entry.Key.GetOrigin(), entry.Key, root); {
		case isFatal(ctx, err):
			return err
		case err != nil:
			if !entry.HasTombstone && !problem.HasCode(err, problem.NotFound) && !problem.HasCode(err, problem.FileNotFound) {
				r.isIncomplete.Store(true)
			}
			r.reportEnvelope(entry.Key, fmt.Errorf("%w: the shared file %s is missing or has other bytes, and the cluster cannot replace it: %w; "+
				"put an intact copy back, or delete the bundles that need it and repeat --repair", repository.ErrDamaged, root.Key.GetHash(), err))
		}
	}
	return nil
}

// verifyRetainedObjects is the part of a repair that reads the objects of entry which live cannot replace. live may be nil.
func (r *run) verifyRetainedObjects(ctx context.Context, entry repository.Entry, live *backupapi.Record) (err error) {
	if entry.HasTombstone && live.GetTombstone() == nil {
		_, err = r.Repository.ReadTombstone(ctx, entry)
		err = r.reportIrreplaceableObject(err)
	}
	for _, name := range entry.Bundles {
		if err != nil || entry.IsPruned || live.HasStep(name.Version, name.StepHash[:]) {
			continue
		}
		// A concurrent command may have deleted the bundle, and the inventory reports any other absence.
		if _, roots, readErr := r.Repository.VerifyBundle(ctx, entry, name, *r.copier.sealKeys.stored.Load()); !repository.IsMissingObject(readErr) {
			err = cmp.Or(r.reportIrreplaceableObject(readErr), r.replaceRoots(ctx, entry, roots))
		}
	}
	return err
}
