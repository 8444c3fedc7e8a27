package testcluster

import (
	"crypto/rand"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

func TestSlotPoolLimitsHoldersWithoutDeadlock(t *testing.T) {
	pool := slotPool{name: "serafin-test-" + rand.Text(), slotCount: 2}
	var heldCount atomic.Int32
	var holders errgroup.Group
	for _, count := range []int32{1, 2, 2, 1, 1, 2} {
		holders.Go(func() error {
			release, err := pool.acquireSlots(int(count))
			if err != nil {
				return err
			}
			defer release()
			assert.LessOrEqual(t, int(heldCount.Add(count)), pool.slotCount)
			time.Sleep(pollInterval)
			heldCount.Add(-count)
			return nil
		})
	}
	require.NoError(t, holders.Wait())
}
