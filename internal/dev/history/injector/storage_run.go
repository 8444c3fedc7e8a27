package injector

import (
	"context"
	"time"

	"serafin.example/store/internal/dev/history"
)

// InjectStorageCase applies the faults of storageCase. A wait for the cluster that exceeds recoveryTimeout is recorded
// as a recovery error. foreignWitnessDirectory is used if the case has NeedsForeignWitness.
func (i *Injector) InjectStorageCase(ctx context.Context, storageCase StorageCase, foreignWitnessDirectory string, recoveryTimeout time.Duration) (err error) {
	damagedPaths := map[string]string{}
	for _, step := range storageCase.steps {
		switch {
		case step.command != "":
			err = i.ApplyCommands(ctx, step.command)
		case step.damagedTarget != "":
			if step.damage.ForeignDirectory = foreignWitnessDirectory; step.foreignNode != "" {
				step.damage.ForeignDirectory = i.ListDataDirectories(step.foreignNode)[0]
			}
			damagedPaths[step.damagedTarget], err = i.damageFile(step.damagedTarget, step.damage)
		case step.splitsSiteFault:
			i.splitSiteFault(storageCase.Site)
		case step.waitsForRepair:
			i.recorder.WaitForRecovery(ctx, recoveryTimeout)
		case step.recordsDiskLoss:
			err = i.recordDiskLoss(storageCase.Site, damagedPaths)
		case step.confirmsWitnessDisk:
			i.RequireCommand(ctx, recoveryTimeout, history.ConfirmDisk, history.Witness)
		default:
			history.Sleep(ctx, step.delay)
		}
		if err != nil {
			return err
		}
	}
	return ctx.Err()
}

// splitSiteFault replaces the fault that has stopped site by one for each node, so that the nodes can start one by one.
func (i *Injector) splitSiteFault(site string) {
	for _, node := range i.recorder.ListNodes(site) {
		i.startFault(history.Kill, node.Name)
	}
	i.endFaults(site, history.StoppingKinds...)
}
