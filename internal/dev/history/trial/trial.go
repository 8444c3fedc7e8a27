// Package trial runs the workload, the faults and the audit of `serafin check`.
package trial

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"serafin.example/store/client"
	"serafin.example/store/internal/cli/clusterfile"
	"serafin.example/store/internal/dev/devcluster"
	"serafin.example/store/internal/dev/history"
	"serafin.example/store/internal/dev/history/injector"
	"serafin.example/store/internal/dev/history/workload"
)

// Options configures a trial.
type Options struct {
	Workload workload.Options
	Duration time.Duration
	// RecoveryTimeout bounds each wait for the cluster once the faults have ended.
	RecoveryTimeout time.Duration
	FileGracePeriod time.Duration
	// Executable is the program of a local cluster. The default is the running program. A test must set it.
	Executable string
	// FencesForAudit makes RunExternal also audit each site while the other is fenced.
	FencesForAudit bool
	// DegradesNodes sets injector.Injector.DegradesNodes.
	DegradesNodes bool
	// OverloadedLinkMbit sets injector.Injector.OverloadedLinkMbit.
	OverloadedLinkMbit int
	// ListStepHashes sets injector.Injector.ListStepHashes, which RunStorageCase requires.
	ListStepHashes func(configDirectory, dataDirectory string) ([][]byte, error)
	injector.OptionalFaults
}

// RunExternal records the workload and the audit on a cluster whose faults, if any, come from outside.
func RunExternal(ctx context.Context, cluster *clusterfile.File, options Options) (*history.History, error) {
	recorder, err := history.NewRecorder(ctx, cluster, options.FileGracePeriod)
	if err != nil {
		return nil, err
	}
	defer recorder.Close()
	loadContext, cancel := context.WithTimeout(ctx, options.Duration)
	defer cancel()
	workload.Run(loadContext, recorder, options.Workload)
	if options.FencesForAudit {
		operator := injector.New("", recorder)
		setMode := func(mode client.SiteMode) func(string) error {
			return func(site string) error {
				// An interrupted run must not leave a site fenced.
				modeContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), options.RecoveryTimeout)
				defer cancel()
				return operator.SetMode(modeContext, site, mode)
			}
		}
		fenceSite, resumeSite := setMode(client.ModeFenced), setMode(client.ModeActive)
		var isRecovered bool
		if isRecovered, err = auditIsolatedAndTogether(ctx, recorder, options.RecoveryTimeout, fenceSite, resumeSite); isRecovered {
			err = auditAlone(ctx, recorder, options.RecoveryTimeout, fenceSite, resumeSite)
		}
	} else {
		AuditTogether(ctx, recorder, options.RecoveryTimeout)
	}
	recorded := recorder.GetHistory()
	recorded.HasUnrecordedFaults = true
	return recorded, errors.Join(err, ctx.Err())
}

// RunLocal records the workload under random faults, and the audit, on the running local cluster in directory.
// With an error it may also return what it has recorded.
func RunLocal(ctx context.Context, directory string, options Options) (*history.History, error) {
	return recordLocal(ctx, directory, options, func(recorder *history.Recorder, faults *injector.Injector) error {
		return runFaultsAndAudit(ctx, recorder, faults, options)
	})
}

// recordLocal calls run while it watches the processes of the local cluster in directory.
func recordLocal(ctx context.Context, directory string, options Options, run func(*history.Recorder, *injector.Injector) error) (*history.History, error) {
	if options.Executable == "" && testing.Testing() {
		return nil, errors.New("trial.Options.Executable is empty, so `site recover` would run the test binary and all its tests")
	}
	cluster, err := clusterfile.Read(filepath.Join(directory, clusterfile.Name))
	if err != nil {
		return nil, err
	}
	recorder, err := history.NewRecorder(ctx, cluster, options.FileGracePeriod)
	if err != nil {
		return nil, err
	}
	defer recorder.Close()
	faults := injector.New(directory, recorder)
	faults.ListStepHashes = options.ListStepHashes
	faults.Executable, faults.DegradesNodes, faults.OverloadedLinkMbit = options.Executable, options.DegradesNodes, options.OverloadedLinkMbit
	faults.OptionalFaults = options.OptionalFaults
	watchContext, stopWatch := context.WithCancel(ctx)
	var watcher errgroup.Group
	watcher.Go(func() error { return faults.WatchProcesses(watchContext) })
	err = run(recorder, faults)
	stopWatch()
	err = errors.Join(err, watcher.Wait(), faults.RecordPanics(), ctx.Err())
	return recorder.GetHistory(), err
}

func runFaultsAndAudit(ctx context.Context, recorder *history.Recorder, faults *injector.Injector, options Options) error {
	loadContext, cancel := context.WithTimeout(ctx, options.Duration)
	defer cancel()
	var group errgroup.Group
	group.Go(func() error {
		return faults.InjectRandomFaults(loadContext, options.Workload.Seed, options.RecoveryTimeout)
	})
	workload.Run(loadContext, recorder, options.Workload)
	stopReports := recorder.ReportProgress(ctx, "the end of the faults")
	err := group.Wait()
	stopReports()
	if err != nil {
		return fmt.Errorf("inject faults: %w", err)
	}
	if isRecovered, err := auditLocalCluster(ctx, recorder, faults, options.RecoveryTimeout); !isRecovered {
		return err
	}
	return AuditEachSiteAlone(ctx, recorder, faults, options.RecoveryTimeout)
}

// AuditEachSiteAlone reads every envelope and referenced file at each site while the other is killed.
func AuditEachSiteAlone(ctx context.Context, recorder *history.Recorder, faults *injector.Injector, timeout time.Duration) error {
	return auditAlone(ctx, recorder, timeout,
		func(site string) error { return faults.ApplyCommands(ctx, "kill "+site) },
		func(site string) error { return faults.ApplyCommands(ctx, "start "+site) })
}

// waitForRecoveryOrAudit reports whether the cluster recovers. If not, it records one attempt at each read of the audit.
func waitForRecoveryOrAudit(ctx context.Context, recorder *history.Recorder, timeout time.Duration) bool {
	if recorder.WaitForRecovery(ctx, timeout) {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	workload.Audit(ctx, recorder, 0, history.Sites...)
	return false
}

// AuditTogether waits for the cluster to recover, which it reports, and audits both sites.
func AuditTogether(ctx context.Context, recorder *history.Recorder, timeout time.Duration) bool {
	if !waitForRecoveryOrAudit(ctx, recorder, timeout) {
		return false
	}
	workload.RepeatWrites(ctx, recorder, timeout)
	workload.AuditPages(ctx, recorder, timeout)
	workload.Audit(ctx, recorder, timeout, history.Sites...)
	return true
}

// auditAlone audits each site while the other is stopped, so that no answer can come from the other site.
// It also tests that in_sync means that every shard can be handed off.
func auditAlone(ctx context.Context, recorder *history.Recorder, timeout time.Duration, stopSite, startSite func(site string) error) error {
	for _, site := range history.Sites {
		if !recorder.WaitForRecovery(ctx, timeout) {
			return nil
		}
		peer := history.GetPeerSite(site)
		if err := stopSite(peer); err != nil {
			return err
		}
		workload.Audit(ctx, recorder, timeout, site)
		if err := startSite(peer); err != nil {
			return err
		}
	}
	return nil
}

// NewClusterOptions returns a local cluster on which file cleanup and the replacement of absent nodes race with the workload.
func NewClusterOptions() devcluster.Options {
	return devcluster.Options{RTT: 30 * time.Millisecond, FileGracePeriod: 3 * time.Second, GCInterval: time.Second, ReplaceAfter: 3 * time.Second}
}
