package space

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestScarceInodesLimitTheAvailableBytes(t *testing.T) {
	const totalBytes, freeBytes = 100 << 30, 50 << 30
	for _, example := range []struct{ totalInodes, freeInodes, expectedBytes uint64 }{
		{0, 0, freeBytes}, {1e6, 2 * maxReserveInodes, freeBytes}, {1e6, maxReserveInodes / 2, MaxReserveBytes / 2}, {1e6, 0, 0}, {400, 100, freeBytes},
	} {
		usage := computeUsage(&unix.Statfs_t{Frsize: 1, Blocks: totalBytes, Bfree: freeBytes, Bavail: freeBytes, Files: example.totalInodes, Ffree: example.freeInodes})
		require.Equal(t, example.expectedBytes, usage.AvailBytes, example)
		require.EqualValues(t, totalBytes, usage.UsedBytes+usage.AvailBytes, example)
	}
}
