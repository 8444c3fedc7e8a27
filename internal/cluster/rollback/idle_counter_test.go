package rollback

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func (n *testNode) RaiseDiskCounter() { n.counter.Add(1) }

func (fixedDisk) RaiseDiskCounter() {}

func TestOnlyACheckedDiskWithWritesRaisesItsIdleCounter(t *testing.T) {
	for name, test := range map[string]struct {
		ancestors                []*RunEnd
		counter, expectedCounter uint64
	}{
		"checked":   {nil, 5, 6},
		"empty":     {nil, 0, 0},
		"unchecked": {[]*RunEnd{{Counter: 5}}, 5, 5},
	} {
		synctest.Test(t, func(t *testing.T) {
			disk := &testNode{}
			disk.counter.Store(test.counter)
			ctx, cancel := context.WithTimeout(t.Context(), 5*idleWriteInterval/2)
			defer cancel()
			(&Tracker{disk: disk, history: &History{StoreId: realStoreID, Ancestors: test.ancestors}}).runIdleWriter(ctx)
			require.Equal(t, test.expectedCounter, disk.counter.Load(), name)
		})
	}
}
