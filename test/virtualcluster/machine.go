package virtualcluster

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"runtime"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/cluster/config"
	"serafin.example/store/internal/disk/anchor"
	"serafin.example/store/internal/flow/pacing"
	"serafin.example/store/internal/server/node"
	"serafin.example/store/test/memnet"
)

// machine runs one node or the witness. Its methods require Cluster.mutex, except runProcess and handleExit.
type machine struct {
	cluster       *Cluster
	configuration config.Process
	bootNumber    uint64
	wallOffset    time.Duration
	disk          *disk
	// snapshot is nil until the first "snapshot" command.
	snapshot *disk
	// process is the latest run, which may have ended.
	process *process
}

// process is one run of a machine's program. Goroutines cannot be killed, so the machine ends a run by taking its
// network and its disk away. The goroutines then shut down without any effect.
type process struct {
	host   *memnet.Host
	label  string
	cancel context.CancelFunc
	// ended is closed when the run has lost its network and its disk.
	ended chan struct{}
}

func (p *process) hasEnded() bool {
	select {
	case <-p.ended:
		return true
	default:
		return false
	}
}

func (m *machine) getName() string { return m.configuration.Self.String() }

func (m *machine) getSite() string { return m.configuration.Self.GetSite().String() }

func (m *machine) startProcess() error {
	if m.process != nil {
		if !m.process.hasEnded() {
			return nil
		}
		m.process.host.CloseSockets(memnet.SilentToNone)
	}
	// This makes the changes of the test durable.
	if err := m.replaceDisk(m.disk.cloneAfterWriteback); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(context.Background())
	p := &process{host: m.cluster.network.NewHost(m.getName(), m.getSite()), label: m.cluster.log.addLabel(m.getName()), cancel: cancel, ended: make(chan struct{})}
	m.process = p
	go m.runProcess(ctx, p, m.newEnvironment(p))
	return nil
}

func (m *machine) newEnvironment(p *process) node.Environment {
	ownDisk, bootNumber, wallOffset := m.disk, m.bootNumber, m.wallOffset
	return node.Environment{
		Network: p.host,
		FS:      ownDisk,
		IdentifyFile: func(file vfs.File) anchor.Identity {
			info, _ := file.Stat() // It cannot fail on a MemFS.
			return anchor.Identity{BootHash: bootNumber, Inode: 1, ChangeTime: info.ModTime()}
		},
		IsWritable: func(directory string) bool { return directory != ConfigDirectory || m.cluster.isConfigWritable },
		NewDiskProbe: func(string) func() error {
			return func() error {
				ownDisk.waitForSync()
				return nil
			}
		},
		ReadClocks: func() clock.Reading {
			return clock.Reading{Monotonic: clock.ReadClock(), Boot: clock.ReadClock(), Wall: time.Duration(time.Now().UnixNano()) + wallOffset}
		},
		ReadCPUTimes:    func() pacing.CPUTimes { return pacing.CPUTimes{} },
		OpenObjectStore: m.cluster.openObjectStore,
		ExitProcess: func() {
			m.handleExit(p, errors.New("exit status 1"))
			runtime.Goexit()
		},
	}
}

func (m *machine) runProcess(ctx context.Context, p *process, environment node.Environment) {
	setGoroutineLabel(p.label)
	run, configuration := node.Run, m.configuration
	if configuration.Self == ids.Witness {
		run = node.RunWitness
	}
	err := run(ctx, environment, &configuration, DataDirectory)
	if ctx.Err() != nil && errors.Is(err, node.ErrRestartNeeded) {
		err = nil
	}
	m.handleExit(p, err)
}

// handleExit restarts a node that asks for it, as `serafin node` does.
func (m *machine) handleExit(p *process, exitErr error) {
	m.cluster.mutex.Lock()
	defer m.cluster.mutex.Unlock()
	if p.hasEnded() {
		return
	}
	slog.Info("the process has exited", "error", exitErr)
	err := m.endProcess(memnet.SilentToNone, m.disk.cloneAfterWriteback)
	if errors.Is(exitErr, node.ErrRestartNeeded) {
		exitErr = m.startProcess()
	}
	if err = errors.Join(exitErr, err); err != nil {
		m.cluster.reportCrash(fmt.Sprintf("process %s has exited: %v", m.getName(), err))
	}
}

// endProcess closes the sockets first, so that the process acknowledges no write that the clone of its disk lacks.
func (m *machine) endProcess(silence memnet.Silence, cloneDisk func() (*disk, error)) error {
	p := m.process
	p.host.CloseSockets(silence)
	if p.hasEnded() {
		return nil
	}
	m.cluster.log.removeLabel(p.label)
	defer close(p.ended)
	defer p.cancel()
	return m.replaceDisk(cloneDisk)
}

func (m *machine) replaceDisk(cloneDisk func() (*disk, error)) error {
	cloned, err := cloneDisk()
	if err == nil {
		m.disk = cloned
	}
	return err
}
