package admission

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
)

func TestPushWindowOpensWithinASecondOnAFastLink(t *testing.T) {
	runSimulation(t, 0, 100*linkCapacity, true, func(s *simulation) {
		node, startTime := NewController(MaxMemoryBudget), time.Now()
		go node.RunProbes(s.t.Context(), s.startProbe)
		var pushes sync.WaitGroup
		for range 100 {
			pushes.Go(func() {
				permit, err := node.WaitForPushPermit(s.t.Context(), ids.NewTenant("tenant"), 400_000)
				assert.NoError(s.t, err)
				time.Sleep(83 * time.Millisecond)
				permit.Release()
			})
		}
		pushes.Wait()
		require.Less(s.t, time.Since(startTime), time.Second)
	})
}
