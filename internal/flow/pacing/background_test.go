package pacing

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// measureDutyCycles runs one goroutine per weight on one budget, and returns the fraction of the time for which each has worked.
func measureDutyCycles(t *testing.T, weights ...WorkWeight) []float64 {
	const totalDuration, workDuration = 10 * time.Minute, 20 * time.Millisecond
	ctx, cancel := context.WithTimeout(t.Context(), totalDuration)
	defer cancel()
	budget, dutyCycles := NewBackgroundBudget(nil), make([]float64, len(weights))
	var workers sync.WaitGroup
	for index, weight := range weights {
		runWork := func() error {
			time.Sleep(workDuration)
			return nil
		}
		workers.Go(func() {
			for budget.RunWork(ctx, weight, runWork) == nil {
				dutyCycles[index] += workDuration.Seconds() / totalDuration.Seconds()
			}
		})
	}
	workers.Wait()
	return dutyCycles
}

func TestBackgroundWorkSharesOneBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		require.InEpsilon(t, 1/float64(WeightAudit), measureDutyCycles(t, WeightAudit)[0], 0.01)
		dutyCycles := measureDutyCycles(t, WeightAudit, WeightFetch)
		require.InEpsilon(t, 1, dutyCycles[0]*float64(WeightAudit)+dutyCycles[1]*float64(WeightFetch), 0.01)
		require.Greater(t, min(dutyCycles[0], dutyCycles[1]), 0.03)
	})
}
