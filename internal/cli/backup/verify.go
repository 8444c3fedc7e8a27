package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/go-jose/go-jose/v4"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/cli/backup/repository"
	"serafin.example/store/internal/domain/backupapi"
)

// verifyBundle also verifies the shared roots that verifiedRoots does not remember, and returns all shared roots.
func (s Session) verifyBundle(ctx context.Context, entry repository.Entry, name repository.BundleName, sealKeys jose.JSONWebKeySet, verifiedRoots *oncePerFile) ([]ids.FileInfo, error) {
	_, roots, err := s.Repository.VerifyBundle(ctx, entry, name, sealKeys)
	for _, root := range roots {
		if err == nil {
			err = verifiedRoots.runWork(root.Key, func() error { return s.Repository.CopyRoot(ctx, root, io.Discard) })
		}
	}
	return roots, err
}

// verifyBundleAndReferences also verifies the references, which only a prune needs.
func (s Session) verifyBundleAndReferences(ctx context.Context, entry repository.Entry, name repository.BundleName, sealKeys jose.JSONWebKeySet, verifiedRoots *oncePerFile) ([]ids.FileInfo, error) {
	roots, err := s.verifyBundle(ctx, entry, name, sealKeys, verifiedRoots)
	for _, root := range roots {
		if err == nil {
			err = s.Repository.VerifyRootReference(ctx, root.Key, entry.Key)
		}
	}
	return roots, err
}

// verifyNewestBundle verifies what a restore or an export of the envelope reads.
func (c *catalog) verifyNewestBundle(ctx context.Context, entry repository.Entry, verifiedRoots *oncePerFile) error {
	return c.readNewestBundle(ctx, entry, func(name repository.BundleName) error {
		_, err := c.verifyBundle(ctx, entry, name, c.sealKeys, verifiedRoots)
		return err
	})
}

// VerifyRepository reads every object that a restore or an export needs, and checks each file, hash chain and seal.
func (s Session) VerifyRepository(ctx context.Context) (Report, error) {
	progress := s.startProgress("Verifying")
	c, err := s.readCatalog(ctx, progress)
	if err != nil {
		return progress.finishReport(err)
	}
	c.rejectsExtraObjects = true
	if err = c.verifySelection(ctx, Selection{}, c.verifyEntry); err == nil {
		err = cmp.Or(c.inventory.VerifyReferenceSegments(ctx), c.inventory.ReportForeignObjects(ctx))
		c.checkCompleteness(Selection{})
	}
	report, err := progress.finishReport(err)
	return report, suggestRepair(err)
}

func (c *catalog) verifyEntry(ctx context.Context, entry repository.Entry, verifiedRoots *oncePerFile) (err error) {
	outcome := OutcomeVerified
	if entry.HasTombstone {
		outcome = OutcomePurged
		_, err = c.Repository.ReadTombstone(ctx, entry)
	}
	for _, name := range entry.Bundles {
		if err == nil {
			_, err = c.verifyBundleAndReferences(ctx, entry, name, c.sealKeys, verifiedRoots)
		}
	}
	if err == nil && entry.IsPruned && len(entry.Bundles) > 0 {
		err = c.checkPruneInProgress(ctx)
	}
	if repository.IsMissingObject(err) || errors.Is(err, errBundleNotPruned) {
		// A concurrent run or prune may have deleted a bundle.
		if relisted, listErr := c.Repository.ReadEntry(ctx, c.source, entry.Key); listErr == nil && !relisted.IsEmpty() && !relisted.HasSameObjects(entry) {
			return c.verifyEntry(ctx, relisted, verifiedRoots)
		}
	}
	if err == nil && entry.MissingErr == nil {
		c.countEnvelope(entry.Key, outcome)
	}
	return err
}

var errBundleNotPruned = fmt.Errorf("%w: a pruned envelope has a bundle; `serafin backup prune` deletes it", repository.ErrDamaged)

func (c *catalog) checkPruneInProgress(ctx context.Context) error {
	if isPruning, err := c.Repository.IsExclusiveLockRequested(ctx); isPruning || err != nil {
		return err
	}
	return errBundleNotPruned
}

// verifySelection reports each discrepancy from the inventory, the damage of the policies, and the damage that verifyEntry finds.
func (c *catalog) verifySelection(ctx context.Context, selection Selection, verifyEntry func(context.Context, repository.Entry, *oncePerFile) error) error {
	verifiedRoots := newOncePerFile()
	entryCounts, err := c.visitEntries(ctx, "Verifying", selection, c.Concurrency, func(ctx context.Context, entry repository.Entry) error {
		err := entry.MissingErr
		if !entry.MayBeOutdated {
			err = cmp.Or(c.Repository.VerifyMarks(ctx, entry), verifyEntry(ctx, entry, verifiedRoots), err, c.checkExtraObjects(entry.Discrepancy))
		}
		if slices.ContainsFunc(entry.Bundles, func(name repository.BundleName) bool { return name.IsSuperseded }) {
			err = cmp.Or(err, entry.UnexpectedErr) // A mark that was put back would select another branch.
		}
		if err != nil {
			return c.reportDamage(fmt.Errorf("envelope %s: %w", entry.Key.GetID(), err))
		}
		return nil
	})
	if err == nil {
		err = selection.checkTenantIsKnown(entryCounts)
	}
	if err != nil {
		return err
	}
	return c.verifyPolicies(ctx, selection)
}

// checkExtraObjects prints a note for each extra object that it does not return as damage.
func (c *catalog) checkExtraObjects(discrepancy repository.Discrepancy) error {
	switch {
	case discrepancy.UnexpectedErr != nil && c.rejectsExtraObjects:
		return discrepancy.UnexpectedErr
	case discrepancy.UnexpectedErr != nil:
		c.printNote("The newest objects are used: %v", discrepancy.UnexpectedErr)
	case discrepancy.OutdatedKey != "" && c.rejectsExtraObjects:
		c.printNote("The outdated object %s was put back, or left by a concurrent or interrupted run. No command uses it.", discrepancy.OutdatedKey)
	}
	return nil
}

// checkProblems takes the value of --skip-damaged.
func (c *catalog) checkProblems(skipsDamage bool) error {
	if problems := c.getProblems(); problems != nil && !skipsDamage {
		return fmt.Errorf("%w; --skip-damaged takes what is intact", problems)
	}
	return nil
}

// checkCompleteness reports a problem if no run has been complete, unless selection names its envelopes.
func (c *catalog) checkCompleteness(selection Selection) {
	checkpoint := c.inventory.GetCheckpoint()
	switch {
	case checkpoint == nil:
		return
	case checkpoint.CompleteTime.IsZero() && len(selection.EnvelopeIDs) == 0:
		c.reportProblem(errors.New("the backup is incomplete: no run has been complete, so the repository may lack envelopes"))
	case checkpoint.CompleteTime.IsZero():
		c.printNote("No run has been complete, so the repository may lack envelopes.")
	default:
		c.printNote("The last complete run began at %s.", checkpoint.CompleteTime.Format(time.RFC3339))
	}
	for _, shard := range checkpoint.Shards {
		for _, pending := range shard.Pending {
			if key, err := backupapi.DecodeKey(pending.Key); err == nil && pending.IsUnreadable {
				c.printNote("The last run could not read envelope %s.", key.GetID())
			}
		}
	}
}
