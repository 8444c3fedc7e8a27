package injector

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"time"

	"golang.org/x/sync/errgroup"

	"serafin.example/store/internal/dev/history"
)

const (
	crashPollInterval = 50 * time.Millisecond
	// shutdownDuration is the time for which a process that has found damage may be silent before it exits.
	shutdownDuration = time.Second
	// restartDelay bounds the rate of restarts of a process that fails at every start.
	restartDelay     = 2 * time.Second
	maxLogLineLength = 16 << 20
)

// panicPattern matches the reports of the runtime, of handlers that recovered from a panic, and of replicas that diverged.
var panicPattern = regexp.MustCompile(`(?i)\bpanic|^fatal error: |^WARNING: DATA RACE|has computed another state`)

// IsPanicReport reports whether a line of a log violates the check no_crash.
func IsPanicReport(line []byte) bool { return panicPattern.Match(line) }

// WatchProcesses records each process that exits without a fault, and starts it again, until ctx ends.
func (i *Injector) WatchProcesses(ctx context.Context) error {
	var restarts errgroup.Group
	for history.Sleep(ctx, crashPollInterval) {
		crashed, err := i.recordCrashes(i.recorder.GetTime())
		if err != nil {
			return errors.Join(err, restarts.Wait())
		}
		for _, process := range crashed {
			restarts.Go(func() error {
				history.Sleep(ctx, restartDelay)
				return i.restartCrashed(context.WithoutCancel(ctx), process)
			})
		}
	}
	return restarts.Wait()
}

// recordCrashes dates an exit by pollTime, because a command can hold the mutex for seconds after that.
func (i *Injector) recordCrashes(pollTime time.Duration) (crashed []string, err error) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	cluster, err := i.readCluster()
	if err != nil {
		return nil, err
	}
	pids := map[string]int{history.Witness: cluster.Witness.PID}
	for _, node := range cluster.Nodes {
		pids[node.Name] = node.PID
	}
	for process, pid := range pids {
		if pid == 0 && !i.hasFault(process, exitKinds...) && !i.hasFault(process, history.Crash) {
			downtime := history.Interval{Start: pollTime, End: history.Forever}
			if i.mayExit(process) {
				downtime.Start -= shutdownDuration
			} else {
				i.recorder.AddCrash(fmt.Sprintf("process %s had exited at %.3f s; see logs/%s.log", process, i.recorder.GetTime().Seconds(), process))
			}
			i.recorder.AddFault(history.Fault{Kind: history.Crash, Target: process, Interval: downtime})
			crashed = append(crashed, process)
		}
	}
	return crashed, nil
}

// mayExit allows a process one exit for each damaged file, which it may notice at any later time.
func (i *Injector) mayExit(process string) bool {
	counts := map[history.FaultKind]int{}
	for _, fault := range i.recorder.ListFaults() {
		if fault.Target == process {
			counts[fault.Kind]++
		}
	}
	return counts[history.Crash] < counts[history.Damage] || i.hasForeignLedger(process)
}

// hasForeignLedger reports a witness that refuses to start until the operator gives it an empty directory.
func (i *Injector) hasForeignLedger(process string) (isForeign bool) {
	for _, fault := range i.recorder.ListFaults() {
		if fault.Target == process && fault.ChangesDisk() {
			isForeign = fault.Detail == string(Foreign)+" ledger"
		}
	}
	return isForeign
}

// restartCrashed leaves a process that has been killed meanwhile to the command that ends that fault.
func (i *Injector) restartCrashed(ctx context.Context, process string) error {
	if i.hasFault(process, exitKinds...) {
		return nil
	}
	if i.hasForeignLedger(process) {
		return i.ApplyCommands(ctx, "wipe "+process, "start "+process)
	}
	return i.ApplyCommands(ctx, "start "+process)
}

// RecordPanics records the first panic in each log of the cluster.
func (i *Injector) RecordPanics() error {
	paths, _ := filepath.Glob(filepath.Join(i.directory, "logs", "*.log")) // Fails only for a malformed pattern.
	for _, path := range paths {
		line, err := findPanic(path)
		if err != nil {
			return err
		}
		if line != "" {
			i.recorder.AddCrash(fmt.Sprintf("logs/%s: %.300s", filepath.Base(path), line))
		}
	}
	return nil
}

func findPanic(path string) (line string, err error) {
	file, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer file.Close()
	scanner := bufio.NewScanner(file)
	scanner.Buffer(nil, maxLogLineLength)
	for scanner.Scan() {
		if IsPanicReport(scanner.Bytes()) {
			return scanner.Text(), nil
		}
	}
	return "", scanner.Err()
}
