package blob

import (
	"context"

	"serafin.example/store/internal/base/ids"
)

// CheckLocalCopies is Check, except that it fails instead of fetching a missing file.
func (r *Resolver) CheckLocalCopies(ctx context.Context, files []ids.FileInfo) error {
	locations, err := r.findIntactCopies(ctx, files)
	if err != nil {
		return err
	}
	for index, file := range files {
		if locations[index].holderCount == 0 {
			return newNoAnswerError(file.Key)
		}
	}
	return nil
}
