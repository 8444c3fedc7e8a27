package pack

// The store's clock stops while the store is closed. Its lag behind the real time, recorded for each run, converts an upload time to a real one.

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"serafin.example/store/internal/base/atomicfile"
)

const (
	clockLagFile   = "clock-lags"
	clockLagLength = 16
	// maxClockLagCount bounds the file. Without its record, the real age of an upload is unknown.
	maxClockLagCount = 1024
	// clockLagTolerance is the change of the lag that counts as an error of measurement.
	clockLagTolerance = time.Second
	// UnknownAge is the upper bound of an age that cannot be measured.
	UnknownAge = time.Duration(math.MaxInt64)
)

// clockLag applies to the times of the store's clock that are after startUnixMicro.
type clockLag struct {
	startUnixMicro int64
	lag            time.Duration
}

// clockLagTable has the records in ascending order.
type clockLagTable struct {
	records    atomic.Pointer[[]clockLag]
	isMeasured atomic.Bool
}

// loadClockLags must follow loadWatermark. A store without records has begun with no lag.
func (s *Store) loadClockLags() {
	records := []clockLag{{}}
	data, err := atomicfile.ReadFile(s.disk.fs, s.disk.getPath(clockLagFile))
	if err == nil {
		records, err = parseClockLags(data)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		slog.Warn("cannot read the lags of the store's clock; the real age of earlier uploads is unknown", "directory", s.disk.directory, "error", err)
		records = nil
	}
	// A crash or a rebuild sets the clock back.
	records = slices.DeleteFunc(records, func(record clockLag) bool { return record.startUnixMicro >= s.restore.openUnixMicro })
	s.clockLags.records.Store(&records)
}

func encodeClockLags(records []clockLag) (data []byte) {
	for _, record := range records {
		data = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(data, uint64(record.startUnixMicro)), uint64(record.lag))
	}
	return binary.LittleEndian.AppendUint64(data, xxh3.Hash(data))
}

func parseClockLags(data []byte) (records []clockLag, err error) {
	end := len(data) - 8
	if end < 0 || end%clockLagLength != 0 || binary.LittleEndian.Uint64(data[end:]) != xxh3.Hash(data[:end]) {
		return nil, fmt.Errorf("%d bytes are not records of %d bytes with a matching checksum", len(data), clockLagLength)
	}
	for record := range slices.Chunk(data[:end], clockLagLength) {
		records = append(records, clockLag{int64(binary.LittleEndian.Uint64(record)), time.Duration(binary.LittleEndian.Uint64(record[8:]))})
	}
	return records, nil
}

// RecordRealTime takes a time that no single wrong clock can falsify. It writes to the disk at its first call, and if the lag has changed.
// After an error, a later run overestimates the age of this run's uploads. Calls must not overlap.
func (s *Store) RecordRealTime(now time.Time) error {
	storeTime, records := s.GetTime(), *s.clockLags.records.Load()
	added := clockLag{s.restore.openUnixMicro, now.Sub(storeTime)}
	if s.clockLags.isMeasured.Load() {
		if (added.lag - records[len(records)-1].lag).Abs() <= clockLagTolerance {
			return nil
		}
		added.startUnixMicro = storeTime.UnixMicro()
	}
	records = append(slices.Clone(records[max(len(records)+1-maxClockLagCount, 0):]), added)
	s.clockLags.records.Store(&records)
	s.clockLags.isMeasured.Store(true)
	if err := atomicfile.WriteTo(s.disk.fs, s.disk.getPath(clockLagFile), encodeClockLags(records), atomicfile.Sync); err != nil {
		return fmt.Errorf("save the lag of the store's clock: %w", err)
	}
	return nil
}

// GetMaxAge returns an upper bound of the real age of uploadTime. now is as for RecordRealTime, before whose first call
// isMeasured is false for an upload from before Open.
func (s *Store) GetMaxAge(uploadTime, now time.Time) (maxAge time.Duration, isMeasured bool) {
	minAge := s.GetTime().Sub(uploadTime)
	if !s.clockLags.isMeasured.Load() {
		return minAge, uploadTime.UnixMicro() > s.restore.openUnixMicro
	}
	for _, record := range slices.Backward(*s.clockLags.records.Load()) {
		if record.startUnixMicro < uploadTime.UnixMicro() {
			// An age below minAge shows that the real time was wrong then, or is wrong now.
			if maxAge = now.Sub(uploadTime) - record.lag; maxAge >= minAge-clockLagTolerance {
				return max(maxAge, minAge), true
			}
			break
		}
	}
	return UnknownAge, true
}
