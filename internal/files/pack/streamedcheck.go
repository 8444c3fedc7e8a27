package pack

import (
	"context"
	"errors"
	"time"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/flow/pacing"
)

// streamedCheckCount index entries are searched for missing streamed packs every packCheckInterval.
const streamedCheckCount = 8192

// checkStreamedPacks checks the lengths of the streamed packs in the next page of the index. Packs are
// rarely deleted singly, so after a finding it goes on through the whole index.
func (s *scrubber) checkStreamedPacks(ctx context.Context) error {
	hasFinding, err := s.checkStreamedPage()
	if !hasFinding {
		return err
	}
	defer s.arePacksChecked.Store(s.arePacksChecked.Swap(false))
	for s.streamedCursor = (ids.FileKey{}); err == nil; {
		startTime := time.Now()
		if _, err = s.checkStreamedPage(); s.streamedCursor == (ids.FileKey{}) {
			break
		}
		err = errors.Join(err, s.background.ChargeWork(ctx, pacing.WeightMaintenance, time.Since(startTime)))
	}
	return err
}

func (s *scrubber) checkStreamedPage() (hasFinding bool, err error) {
	files, err := s.index.listFiles(s.streamedCursor, getLastKey(), streamedCheckCount, entry.isPresent)
	if s.streamedCursor = (ids.FileKey{}); len(files) == streamedCheckCount {
		s.streamedCursor = getNextKey(files[len(files)-1].key)
	}
	for _, file := range files {
		if !file.pack.isStreamed() {
			continue
		}
		status, statErr := s.disk.statPath(s.disk.getPackPath(file.pack, file.key))
		if isDamage(statErr) || statErr == nil && status.size < getStreamedLength(file.size) {
			err = errors.Join(err, s.scrubFile(file.key))
			// Cleanup may have deleted the file since the listing.
			current, _ := s.index.getEntry(file.key)
			hasFinding = hasFinding || current.isDamaged
		}
	}
	return hasFinding, err
}
