package pack

// A step whose file was in flight when the disks filled blocks its shard's log until that file is stored.
// Such a file may use the first half of the reserve, down to which the shards store steps.

import (
	"errors"
	"time"

	"serafin.example/store/internal/base/ids"
)

const (
	// reserveAllowanceLifetime covers several attempts to fetch the file.
	reserveAllowanceLifetime = time.Minute
	reserveAllowanceCount    = 4096
)

// AllowReserve lets the writes of key use the first half of the reserve, for reserveAllowanceLifetime.
func (s *Store) AllowReserve(key ids.FileKey) {
	s.reserveAllowances.Add(key, time.Now().Add(reserveAllowanceLifetime))
}

// waiveReserve takes the result of a check of the free space, and returns nil if key may be written nevertheless.
func (s *Store) waiveReserve(key ids.FileKey, spaceErr error) error {
	if !errors.Is(spaceErr, ErrDiskFull) {
		return spaceErr
	}
	if expiryTime, isAllowed := s.reserveAllowances.Peek(key); isAllowed && time.Now().Before(expiryTime) && s.GetSpaceLevel() < SpaceLow {
		return nil
	}
	return spaceErr
}
