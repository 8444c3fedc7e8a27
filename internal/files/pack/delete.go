package pack

import (
	"time"

	"serafin.example/store/internal/base/ids"
)

// DeleteCondition allows the deletion of a file if Epoch is at the floor or above, the file was not
// pinned at Epoch or later, and its last upload is before UploadedBefore.
type DeleteCondition struct {
	Epoch          uint64
	UploadedBefore time.Time
	// IsReferenced means that the caller has found an envelope that lists the file. It affects only GetDeletedRepairTime.
	IsReferenced bool
	// IgnoresRepairTime means that the caller has ruled out an earlier upload since UploadedBefore, which then applies only to OriginUpload.
	IgnoresRepairTime bool
}

// Pin is Stat, and makes Delete refuse the file at epoch and below, even if it arrives later.
func (s *Store) Pin(key ids.FileKey, epoch uint64) (Info, error) {
	s.index.addPin(key, epoch)
	return s.Stat(key)
}

// SetEpochFloor makes Delete refuse epochs below epoch. The floor never falls. Pins do not survive a
// restart, so Delete refuses every file until the first call.
func (s *Store) SetEpochFloor(epoch uint64) {
	s.floorMutex.Lock()
	defer s.floorMutex.Unlock()
	s.epochFloor, s.hasFloor = max(s.epochFloor, epoch), true
}

// meetsCondition checks all of condition but the pins, which need the lock of the index.
func (s *Store) meetsCondition(e entry, condition DeleteCondition) bool {
	s.floorMutex.Lock()
	defer s.floorMutex.Unlock()
	// A copy with OriginDeleted has the time of its repair, at which its site had ruled out a recent upload.
	mayBeUpload := e.origin == OriginUpload || e.origin != OriginDeleted && !condition.IgnoresRepairTime
	isInGracePeriod := e.hasCopy() && mayBeUpload && e.uploadUnixMicro >= condition.UploadedBefore.UnixMicro()
	return s.hasFloor && condition.Epoch >= s.epochFloor && !isInGracePeriod
}

// CanDelete reports whether Delete would remove the file now. It returns ErrNotFound if there is no copy, intact or damaged.
func (s *Store) CanDelete(key ids.FileKey, condition DeleteCondition) (bool, error) {
	e, err := s.getCopyEntry(key)
	return err == nil && s.meetsCondition(e, condition) && !s.index.mayBePinned(key, condition.Epoch), err
}

// Delete is DeleteFiles for one file, but leaves the counter of deletes to RunScrub or Close.
func (s *Store) Delete(key ids.FileKey, epoch uint64, uploadedBefore time.Time) (isDeleted bool, err error) {
	results, err := s.commitDeletes([]ids.FileKey{key}, DeleteCondition{Epoch: epoch, UploadedBefore: uploadedBefore})
	return err == nil && results[0], err
}

// DeleteFiles returns true for each file that is durably absent, also if it was not held, and false if
// condition may not hold for it. Check and delete are atomic. After an error any file may be deleted.
func (s *Store) DeleteFiles(keys []ids.FileKey, condition DeleteCondition) (isDeleted []bool, err error) {
	defer s.saveDeleteCounterOrWarn()
	return s.commitDeletes(keys, condition)
}

func (s *Store) commitDeletes(keys []ids.FileKey, condition DeleteCondition) (isDeleted []bool, err error) {
	requests := make([]*request, len(keys))
	for index, key := range keys {
		requests[index] = &request{condition: condition}
		requests[index].header = header{kind: kindDelete, key: key}
	}
	defer s.deletes.isOutdated.Store(true)
	if observe := s.deleteObserver.Load(); observe != nil {
		defer (*observe)()
	}
	if err := s.commitAndWait(requests...); err != nil {
		return nil, err
	}
	for _, r := range requests {
		isDeleted = append(isDeleted, r.result)
	}
	return isDeleted, nil
}
