package injector

import (
	"bufio"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"time"

	"serafin.example/store/internal/history"
)

const (
	crashPollInterval = 50 * time.Millisecond
	// restartDelay bounds the rate of restarts of a process that fails at every start.
	restartDelay     = 2 * time.Second
	maxLogLineLength = 16 << 20
)

// panicPattern matches the runtime's reports, and those of handlers that recovered from a panic.
var panicPattern = regexp.MustCompile(`(?i)\bpanic|^fatal error: |^WARNING: DATA RACE`)

// WatchProcesses records each process that exits without a fault, and starts it again, until ctx ends.
func (i *Injector) WatchProcesses(ctx context.Context) error {
	for history.Sleep(ctx, crashPollInterval) {
		crashed, err := i.recordCrashes()
		if err != nil {
			return err
		}
		for _, process := range crashed {
			history.Sleep(ctx, restartDelay)
			if err := i.restartCrashed(context.WithoutCancel(ctx), process); err != nil {
				return err
			}
		}
	}
	return nil
}

func (i *Injector) recordCrashes() (crashed []string, err error) {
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
		if pid == 0 && !i.hasFault(process, exitKinds...) {
			i.recorder.AddCrash(fmt.Sprintf("process %s had exited at %.3f s; see logs/%s.log", process, i.recorder.GetTime().Seconds(), process))
			i.startFault(history.Crash, process)
			crashed = append(crashed, process)
		}
	}
	return crashed, nil
}

// restartCrashed leaves a process that has been killed meanwhile to the command that ends that fault.
func (i *Injector) restartCrashed(ctx context.Context, process string) error {
	if i.hasFault(process, exitKinds...) {
		return nil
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
		if panicPattern.Match(scanner.Bytes()) {
			return scanner.Text(), nil
		}
	}
	return "", scanner.Err()
}
