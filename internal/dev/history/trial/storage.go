package trial

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"sync"

	"serafin.example/store/client"
	"serafin.example/store/internal/cli/clusterfile"
	"serafin.example/store/internal/dev/devcluster"
	"serafin.example/store/internal/dev/history"
	"serafin.example/store/internal/dev/history/injector"
	"serafin.example/store/internal/dev/history/workload"
)

// RunStorageCase is RunLocal with the storage faults of one case in place of the random faults. It ignores options.Duration.
func RunStorageCase(ctx context.Context, directory string, options Options) (*history.History, error) {
	return recordLocal(ctx, directory, options, func(recorder *history.Recorder, faults *injector.Injector) error {
		run := storageRun{injector.DrawStorageCase(options.Workload.Seed, len(recorder.ListNodes(history.Sites[0]))), recorder, faults, options}
		recorder.SetCaseName(run.Name)
		if err := run.injectUnderLoad(ctx, directory); err != nil {
			return fmt.Errorf("inject faults: %w", err)
		}
		return run.recoverAndAudit(ctx)
	})
}

type storageRun struct {
	injector.StorageCase
	recorder *history.Recorder
	faults   *injector.Injector
	options  Options
}

func (r storageRun) injectUnderLoad(ctx context.Context, directory string) (err error) {
	var foreignWitnessDirectory string
	if r.NeedsForeignWitness {
		if foreignWitnessDirectory, err = createForeignWitness(ctx, filepath.Join(directory, "data", "foreign"), r.options.Executable); err != nil {
			return err
		}
	}
	var load sync.WaitGroup
	defer load.Wait()
	loadContext, stopLoad := context.WithCancel(ctx)
	defer stopLoad()
	load.Go(func() { workload.Run(loadContext, r.recorder, r.options.Workload) })
	return r.faults.InjectStorageCase(ctx, r.StorageCase, foreignWitnessDirectory, r.options.RecoveryTimeout)
}

// createForeignWitness starts and stops another cluster in directory, and returns the data directory of its witness.
func createForeignWitness(ctx context.Context, directory, executable string) (string, error) {
	cluster, err := devcluster.Start(ctx, devcluster.Options{Directory: directory, Executable: executable})
	if err != nil {
		return "", err
	}
	file, err := clusterfile.Read(cluster.GetFilePath())
	if err = errors.Join(err, cluster.Stop()); err != nil {
		return "", err
	}
	return file.Witness.DataDirectory, nil
}

func (r storageRun) recoverAndAudit(ctx context.Context) error {
	timeout := r.options.RecoveryTimeout
	if r.AbsentNode != "" {
		if err := r.auditWithoutNode(ctx); err != nil {
			r.recorder.AddRecoveryError(fmt.Errorf("no recovery without node %s within %s: %w", r.AbsentNode, timeout, err))
		}
		if err := r.faults.ApplyCommands(ctx, "start "+r.AbsentNode); err != nil {
			return err
		}
	}
	r.followRunbook(ctx)
	if isRecovered, err := auditLocalCluster(ctx, r.recorder, r.faults, timeout); !isRecovered || !r.recorder.WaitForRecovery(ctx, timeout) {
		return err
	}
	if err := r.faults.ApplyCommands(ctx, "kill "+history.GetPeerSite(r.Site)); err != nil {
		return err
	}
	workload.Audit(ctx, r.recorder, timeout, r.Site)
	return nil
}

func (r storageRun) auditWithoutNode(ctx context.Context) error {
	statusContext, cancel := context.WithTimeout(ctx, r.options.RecoveryTimeout)
	defer cancel()
	err := r.recorder.WaitForStatus(statusContext, r.Site, func(status client.SiteStatus) bool { return status.State == client.StateInSync })
	for _, site := range history.Sites {
		if err == nil && !workload.Audit(ctx, r.recorder, r.options.RecoveryTimeout, site) {
			err = fmt.Errorf("site %s did not answer a request of the audit", site)
		}
	}
	return err
}

// followRunbook recovers a site that waits and is allowed to, and uploads the files again that have no copy left.
func (r storageRun) followRunbook(ctx context.Context) {
	var uploads sync.WaitGroup
	defer uploads.Wait()
	uploads.Go(func() { workload.UploadLostFiles(ctx, r.recorder, injector.OperatorDelay+r.options.RecoveryTimeout) })
	if r.recorder.GetHistory().MayNeedOperator(r.Site, 0) && (r.faults.IsWaiting(ctx, r.Site, history.IsRecovered) || r.faults.AreShardsWaiting(ctx, r.Site)) {
		r.faults.RequireCommand(ctx, r.options.RecoveryTimeout, history.Recover, r.Site)
	}
}
