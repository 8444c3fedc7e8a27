package trial

import (
	"context"
	"fmt"
	"sync"

	"serafin.example/store/internal/dev/history"
	"serafin.example/store/internal/dev/history/injector"
	"serafin.example/store/internal/dev/history/workload"
)

// RunVirtual records the workload under roundCount rounds of tolerated faults, and the audit, on a virtual cluster.
// It uses only options.Workload and options.RecoveryTimeout.
func RunVirtual(ctx context.Context, recorder *history.Recorder, faults *injector.Injector, roundCount int, waitForWitness func(), options Options) error {
	loadContext, stopLoad := context.WithCancel(ctx)
	var load sync.WaitGroup
	load.Go(func() { workload.Run(loadContext, recorder, options.Workload) })
	err := faults.InjectToleratedFaults(ctx, options.Workload.Seed, roundCount, options.RecoveryTimeout, waitForWitness)
	stopLoad()
	load.Wait()
	if err != nil {
		return fmt.Errorf("inject faults: %w", err)
	}
	if len(recorder.GetHistory().RecoveryErrors) > 0 {
		workload.Audit(ctx, recorder, 0, history.Sites...)
		return nil
	}
	_, err = auditLocalCluster(ctx, recorder, faults, options.RecoveryTimeout)
	return err
}
