package devcluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/cluster/config"
	"serafin.example/store/internal/dev/devcluster/linkproxy"
)

const logTailSize = 4096

// member is a node or the witness.
type member struct {
	config.Settings
	configDirectory, dataDirectory, logPath string
	nodesPerSite                            int
	// process is nil while the member is down. Cluster.mutex guards it.
	process *process
	// slowdown is guarded by Cluster.mutex.
	slowdown slowdown
}

func newMember(options *Options, settings config.Settings) *member {
	name := settings.Self.String()
	return &member{
		Settings:        settings,
		nodesPerSite:    options.NodesPerSite,
		slowdown:        noSlowdown,
		configDirectory: options.getConfigDirectory(name),
		dataDirectory:   filepath.Join(options.Directory, "data", name),
		logPath:         filepath.Join(options.Directory, "logs", name+".log"),
	}
}

func (m *member) getURL() string { return "http://" + m.APIListenAddress }

func (m *member) getPID() int {
	if m.process == nil {
		return 0
	}
	return m.process.command.Process.Pid
}

// process is one run of a member.
type process struct {
	command *exec.Cmd
	// logOffset is the size of the log before this run.
	logOffset int64
	// exited is closed once the process has been reaped, which means that its sockets and files are closed.
	exited     chan struct{}
	suspension suspension
}

// getChildEnvironment limits the threads of each child, because many Go runtimes that each assume the whole
// machine waste CPU time on idle spinning. The factor of 2 lets a busy node use more than its share.
// The minimum leaves processors beside the one that the event loop keeps while it waits.
func getChildEnvironment(nodeCount int) []string {
	const variable, minThreadCount, oversubscription = "GOMAXPROCS", 4, 2
	if os.Getenv(variable) != "" {
		return os.Environ()
	}
	threadCount := max(oversubscription*runtime.GOMAXPROCS(0)/nodeCount, minThreadCount)
	return append(os.Environ(), variable+"="+strconv.Itoa(threadCount))
}

// startProcess runs the member. The child inherits lock, so the directory stays locked until the child has exited.
func (m *member) startProcess(executable string, environment []string, lock *os.File) (*process, error) {
	if err := errors.Join(os.MkdirAll(m.dataDirectory, directoryMode), os.MkdirAll(filepath.Dir(m.logPath), directoryMode)); err != nil {
		return nil, err
	}
	logFile, err := os.OpenFile(m.logPath, os.O_CREATE|os.O_WRONLY|os.O_APPEND, fileMode)
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	logInfo, err := logFile.Stat()
	if err != nil {
		return nil, err
	}
	subcommand := "node"
	if m.Self == ids.Witness {
		subcommand = "witness"
	}
	command := exec.Command(executable, subcommand, "--config", m.configDirectory, "--data-dir", m.dataDirectory)
	command.Env, command.Stdout, command.Stderr, command.ExtraFiles = environment, logFile, logFile, []*os.File{lock}
	// In its own process group, a child does not receive the terminal's SIGINT.
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
	child := &process{command: command, logOffset: logInfo.Size(), exited: make(chan struct{})}
	started := make(chan error)
	go func() {
		// The kernel sends Pdeathsig when the forking thread exits, so that thread must outlive the child.
		// It is never unlocked, because no other goroutine may run at its priority.
		runtime.LockOSThread()
		if err := errors.Join(keepChildrenBelowProxy(), setChildScheduling(m.Self, m.nodesPerSite)); err != nil {
			slog.Warn("cannot set the scheduling attributes of a process", "name", m.Self, "error", err)
		}
		defer close(child.exited)
		err := command.Start()
		if started <- err; err == nil {
			_ = command.Wait() // The result is in command.ProcessState.
		}
	}()
	return child, <-started
}

// keepChildrenBelowProxy raises the nice value of the calling thread, which its child processes inherit, unless the
// proxy has raised its own priority.
func keepChildrenBelowProxy() error {
	if linkproxy.HasRaisedPriority() {
		return nil
	}
	attributes, err := unix.SchedGetAttr(0, 0)
	if err != nil {
		return err
	}
	return unix.Setpriority(unix.PRIO_PROCESS, 0, int(attributes.Nice)+linkproxy.NiceDifference)
}

// describeExit returns the exit status of child and the end of its log.
func (m *member) describeExit(child *process) string {
	description := fmt.Sprintf("%s (%s)", m.Self, child.command.ProcessState)
	tail, err := readTail(m.logPath, child.logOffset)
	if err != nil {
		return fmt.Sprintf("%s; its log is unreadable: %v", description, err)
	}
	return fmt.Sprintf("%s; end of %s:\n%s", description, m.logPath, strings.TrimSpace(string(tail)))
}

func readTail(path string, minOffset int64) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	size, err := file.Seek(0, io.SeekEnd)
	if err != nil {
		return nil, err
	}
	return io.ReadAll(io.NewSectionReader(file, max(minOffset, size-logTailSize), logTailSize))
}

// signalMembers signals the running members without waiting in between.
func signalMembers(members []*member, signal syscall.Signal) {
	for _, m := range members {
		if m.process != nil {
			_ = m.process.command.Process.Signal(signal) // Fails only if the process has exited.
		}
	}
}

// isStopped reports whether all threads of the process have stopped, or the process has exited.
func (p *process) isStopped() bool {
	var info unix.Siginfo
	err := unix.Waitid(unix.P_PID, p.command.Process.Pid, &info, unix.WSTOPPED|unix.WEXITED|unix.WNOHANG|unix.WNOWAIT, nil)
	return errors.Is(err, unix.ECHILD) || info.Signo != 0
}

// waitUntil polls isDone until it returns true or ctx ends.
func waitUntil(ctx context.Context, interval time.Duration, isDone func() bool) error {
	for !isDone() {
		if clock.Sleep(ctx, interval) != nil {
			return context.Cause(ctx)
		}
	}
	return nil
}

func (p *process) hasExited() bool {
	select {
	case <-p.exited:
		return true
	default:
		return false
	}
}

// waitForProcesses waits until isDone is true for every running member.
func waitForProcesses(ctx context.Context, members []*member, isDone func(*process) bool) error {
	for _, m := range members {
		if err := waitUntil(ctx, time.Millisecond, func() bool { return m.process == nil || isDone(m.process) }); err != nil {
			return fmt.Errorf("wait for %s: %w", m.Self, err)
		}
	}
	return nil
}
