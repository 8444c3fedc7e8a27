package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/go-jose/go-jose/v4"

	"serafin.example/store/internal/cli/backup/repository"
	"serafin.example/store/internal/domain/backupapi"
)

// verifyBundle also verifies the shared roots that verifiedRoots does not remember.
func (s Session) verifyBundle(ctx context.Context, entry repository.Entry, name repository.BundleName, sealKeys jose.JSONWebKeySet, verifiedRoots *oncePerFile) error {
	_, roots, err := s.Repository.VerifyBundle(ctx, entry, name, sealKeys)
	for _, root := range roots {
		if err == nil {
			err = verifiedRoots.runWork(root.Key, func() error { return s.Repository.CopyRoot(ctx, root, io.Discard) })
		}
	}
	return err
}

// VerifyRepository reads every object that a restore or an export needs, and checks each file, hash chain and seal.
func (s Session) VerifyRepository(ctx context.Context) (Report, error) {
	progress := s.startProgress("Verifying")
	c, err := s.readCatalog(ctx, progress)
	if errors.Is(err, errEmptyRepository) {
		progress.printNote("The repository is empty.")
		return progress.finishReport(nil)
	} else if err != nil {
		return progress.finishReport(err)
	}
	checkpoint, err := c.verifySelection(ctx, Selection{}, c.verifyEntry)
	if err == nil {
		c.describeCheckpoint(checkpoint)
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
			err = c.verifyBundle(ctx, entry, name, c.sealKeys, verifiedRoots)
		}
	}
	if repository.IsMissingObject(err) {
		// A concurrent run or prune may have deleted a bundle.
		if relisted, listErr := c.Repository.ReadEntry(ctx, c.source, entry.Key); listErr == nil && !relisted.IsEmpty() && !slices.Equal(relisted.Bundles, entry.Bundles) {
			return c.verifyEntry(ctx, relisted, verifiedRoots)
		}
	}
	if err == nil {
		c.countEnvelope(entry.Key, outcome)
	}
	return err
}

// verifySelection reports the damage that verifyEntry finds, that of the policies, and deleted envelopes. The checkpoint is nil if it is damaged.
func (c *catalog) verifySelection(ctx context.Context, selection Selection, verifyEntry func(context.Context, repository.Entry, *oncePerFile) error) (*repository.Checkpoint, error) {
	checkpoint, err := c.Repository.ReadCheckpoint(ctx, c.source)
	if err := c.reportDamage(err); err != nil {
		return nil, err
	}
	verifiedRoots := newOncePerFile()
	entryCounts, err := c.visitEntries(ctx, "Verifying", selection, c.Concurrency, func(ctx context.Context, entry repository.Entry) error {
		if err := verifyEntry(ctx, entry, verifiedRoots); err != nil {
			return c.reportDamage(fmt.Errorf("envelope %s: %w", entry.Key.GetID(), err))
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	if err := selection.checkTenantIsKnown(entryCounts); err != nil {
		return nil, err
	}
	for shard, count := range entryCounts {
		if checkpoint != nil && selection.isAll() && count < checkpoint.Shards[shard].MinEntryCount {
			c.reportProblem(fmt.Errorf("%w: shard %d has objects of %d envelopes, but runs have stored %d", repository.ErrDamaged, shard, count, checkpoint.Shards[shard].MinEntryCount))
		}
	}
	if checkpoint != nil && selection.isAll() {
		count, err := c.Repository.CountPolicySubjects(ctx)
		if err != nil {
			return nil, err
		} else if count < checkpoint.MinPolicyCount {
			c.reportProblem(fmt.Errorf("%w: it has %d policies, but runs have stored %d", repository.ErrDamaged, count, checkpoint.MinPolicyCount))
		}
	}
	return checkpoint, c.verifyPolicies(ctx, selection)
}

// describeCheckpoint accepts nil.
func (c *catalog) describeCheckpoint(checkpoint *repository.Checkpoint) {
	switch {
	case checkpoint == nil:
		return
	case checkpoint.CompleteTime.IsZero():
		c.printNote("No run has been complete, so the repository may lack envelopes.")
	default:
		c.printNote("The last complete run began at %s.", checkpoint.CompleteTime.Format(time.RFC3339))
	}
	for _, shard := range checkpoint.Shards {
		for _, encoded := range shard.PendingKeys {
			if key, err := backupapi.DecodeKey(encoded); err == nil {
				c.printNote("The last run could not read envelope %s.", key.GetID())
			}
		}
	}
}
