package blob

import (
	"context"
	"errors"
	"time"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/flow/pacing"
)

// RestoreOutcome is the result of RestoreReferencedFiles for one file.
type RestoreOutcome uint8

// The outcomes.
const (
	// RestoreFailed means that a copy may exist, on a node that is down or did not answer.
	RestoreFailed RestoreOutcome = iota
	// RestoreSucceeded means that the file is durable at this site.
	RestoreSucceeded
	// RestoreLost means that neither site has a copy. LossTracker reports the file.
	RestoreLost
	// RestoreGivenUp replaces RestoreFailed and RestoreLost for a file whose loss an operator has accepted.
	RestoreGivenUp
)

// RestoreReferencedFiles makes files that envelopes list durable at this site, from a copy at either site. It pays
// the background budget, and fails only if ctx ends.
func (r *Repairer) RestoreReferencedFiles(ctx context.Context, files []ids.FileInfo) ([]RestoreOutcome, error) {
	startTime, outcomes := time.Now(), make([]RestoreOutcome, len(files))
	for index, err := range r.peer.fetchFiles(ctx, files, startTime) {
		switch key := files[index].Key; {
		case err == nil:
			outcomes[index] = RestoreSucceeded
		case r.cleanup.losses.getKind(key) == lossAccepted:
			outcomes[index] = RestoreGivenUp
		case errors.Is(err, errAbsent):
			outcomes[index] = RestoreLost
			r.losses.recordLoss(ctx, key, lossReferenced)
		}
	}
	r.SuspectFiles.announceLosses(ctx)
	return outcomes, r.options.Background.ChargeWork(ctx, pacing.WeightFetch, time.Since(startTime))
}
