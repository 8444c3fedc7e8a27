package pack

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func requireMaxAge(t *testing.T, s *Store, uploadTime, now time.Time, expected time.Duration) {
	t.Helper()
	maxAge, isMeasured := s.GetMaxAge(uploadTime, now)
	require.True(t, isMeasured)
	require.InDelta(t, expected.Seconds(), maxAge.Seconds(), time.Minute.Seconds())
}

// storeAtRealTime records now, and returns the upload time of a new file.
func storeAtRealTime(t *testing.T, s *Store, seed int, now time.Time) time.Time {
	require.NoError(t, s.RecordRealTime(now))
	uploadTime := s.GetTime().Add(time.Microsecond)
	_, err := storeFile(s, newTestFile(seed, 100), uploadTime)
	require.NoError(t, err)
	return uploadTime
}

func TestMaxAgeCountsOnlyTheDowntimeAfterTheUpload(t *testing.T) {
	s, startTime := openTestStore(t, vfs.NewMem(), testDirectory, smallLimits), time.Now()
	first := storeAtRealTime(t, s, 0, startTime)
	s = reopenStore(t, s)
	second := storeAtRealTime(t, s, 1, startTime.Add(100*time.Hour))
	s = reopenWithoutIndex(t, s)

	now := startTime.Add(101 * time.Hour)
	_, isMeasured := s.GetMaxAge(second, now)
	require.False(t, isMeasured)
	third := storeAtRealTime(t, s, 2, now)
	requireMaxAge(t, s, first, now, 101*time.Hour)
	requireMaxAge(t, s, second, now, time.Hour)
	requireMaxAge(t, s, third, now, 0)
	requireMaxAge(t, s, second, startTime, UnknownAge)

	flipBit(t, s.disk.fs, s.disk.getPath(clockLagFile), 3)
	s = reopenStore(t, s)
	fourth := storeAtRealTime(t, s, 3, now)
	requireMaxAge(t, s, third, now, UnknownAge)
	requireMaxAge(t, s, fourth, now, 0)
}
