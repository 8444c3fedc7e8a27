// Package injector applies faults to a local cluster and records them in a history.
package injector

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"serafin.example/store/internal/base/syncutil"
	"serafin.example/store/internal/cli/clusterfile"
	"serafin.example/store/internal/dev/devcluster"
	"serafin.example/store/internal/dev/history"
)

// exitKinds holds the faults during which a process may be absent.
var exitKinds = append([]history.FaultKind{history.Terminate}, history.StoppingKinds...)

// OptionalFaults selects further faults of InjectRandomFaults. Those that are off draw no random numbers.
type OptionalFaults struct {
	// PartitionsSites needs devcluster.Options.ProxiesInsideSites.
	PartitionsSites bool
	// LosesPower cuts the power of a node, the witness, a site or the cluster. DestroysSites destroys a site that is ahead.
	LosesPower, DestroysSites bool
	// SlowsNodes slows the network or the CPU of a node. FailsNodePairs fails two nodes of a large site at once.
	SlowsNodes, FailsNodePairs bool
	// FloodsNodes makes one tenant exceed its rates at a node.
	FloodsNodes bool
	// FailsArchives hides or damages the archive of a local cluster that has devcluster.Options.ArchiveAfter.
	FailsArchives bool
}

// Injector is safe for concurrent use.
type Injector struct {
	// Executable runs the operator's commands. The default is the running program.
	Executable string
	// DegradesNodes makes InjectRandomFaults also cut the routes of single nodes, as `serafin check` does
	// by default. The other series of a seed draw the same faults either way.
	DegradesNodes bool
	OptionalFaults
	// OverloadedLinkMbit, if positive, is the cap of the link, which InjectRandomFaults then also overloads.
	OverloadedLinkMbit int
	// ListStepHashes reads the steps in a disposable copy of a node's data directory. InjectStorageCase requires it.
	ListStepHashes func(configDirectory, dataDirectory string) ([][]byte, error)

	directory string
	recorder  *history.Recorder
	// applyVirtualFault is nil for a local cluster.
	applyVirtualFault func(words ...string) error
	// mutex serializes the commands, and the recorder's changes of members.
	mutex syncutil.ChannelMutex
}

// New returns an injector for the local cluster in directory. SetMode also works without a directory, on any cluster.
func New(directory string, recorder *history.Recorder) *Injector {
	return &Injector{directory: directory, recorder: recorder}
}

// NewVirtual returns an injector that passes every command of ApplyCommands to applyFault.
func NewVirtual(applyFault func(words ...string) error, recorder *history.Recorder) *Injector {
	return &Injector{applyVirtualFault: applyFault, recorder: recorder}
}

// ApplyCommands applies commands in order. A command is the arguments of `serafin fault`, or one of:
//
//	snapshot TARGET  copies the disks of the target, which is paused meanwhile
//	rollback TARGET  kills the target and replaces its disks with copies of the snapshots
//	unmount TARGET   kills the target, moves its disks aside and leaves empty directories
//	remount TARGET   kills the target and puts back the disks that unmount moved
//	power-off TARGET kills the target and makes its next start look like one after a reboot
//	terminate NODE   sends SIGTERM; `kill NODE` must follow
//
// A command on a node that has been decommissioned has no effect.
func (i *Injector) ApplyCommands(ctx context.Context, commands ...string) error {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	isRemoved := func(name string) bool { return i.waitForRemoval(ctx, name) }
	for _, command := range commands {
		words := strings.Fields(command)
		if err := i.applyCommand(ctx, words...); err != nil && !slices.ContainsFunc(words[1:], isRemoved) {
			return fmt.Errorf("%s: %w", command, err)
		}
	}
	return nil
}

func (i *Injector) applyCommand(ctx context.Context, words ...string) error {
	startTime := i.recorder.GetTime()
	var err error
	switch {
	case i.applyVirtualFault != nil:
		err = i.applyVirtualFault(words...)
	case len(words) == 2 && words[0] == "snapshot":
		return i.saveSnapshots(ctx, words[1])
	case len(words) == 2 && diskChanges[history.FaultKind(words[0])] != nil:
		err = i.changeDisks(ctx, words[1], diskChanges[history.FaultKind(words[0])])
	case len(words) == 2 && words[0] == string(history.PowerOff):
		err = i.changeDisks(ctx, words[1], i.invalidateAnchor)
	case len(words) == 2 && words[0] == string(history.Terminate):
		err = i.terminateNode(words[1])
	default:
		err = devcluster.ApplyFault(ctx, i.directory, words...)
	}
	if err == nil {
		i.recordCommand(words, startTime)
	}
	return err
}

// recordCommand relies on the validation of words by the cluster.
func (i *Injector) recordCommand(words []string, startTime time.Duration) {
	endFaults := func(kinds ...history.FaultKind) {
		i.recorder.EndFaults(startTime, func(fault history.Fault) bool {
			return slices.Contains(kinds, fault.Kind) && (len(words) == 1 || includesTarget(words[1], fault.Target))
		})
	}
	// In a virtual cluster a slowdown ends like a pause. In a local one it outlasts its process, and ends like a cut.
	cutKinds, pauseKinds := []history.FaultKind{history.Cut, history.Partition, history.HoldBulk, history.Delay}, []history.FaultKind{history.Pause}
	if i.applyVirtualFault != nil {
		pauseKinds = append(pauseKinds, history.Slow)
	} else {
		cutKinds = append(cutKinds, history.Slow)
	}
	switch words[0] {
	case "heal":
		endFaults(cutKinds...)
	case "start":
		endFaults(append([]history.FaultKind{history.Crash}, history.StoppingKinds...)...)
	case "resume":
		endFaults(pauseKinds...)
	case "snapshot": // That of a virtual cluster needs no pause.
	case "restore":
		i.recordCommand([]string{string(history.Rollback), words[1]}, startTime)
	default:
		fault := history.Fault{
			Kind: history.FaultKind(words[0]), Target: words[1], IsOneWay: slices.Contains(words, devcluster.OneWayFlag),
			Interval: history.Interval{Start: startTime, End: history.Forever}, EffectiveStart: i.recorder.GetTime(), EffectiveEnd: history.Forever,
		}
		switch {
		case fault.Kind == history.Cut:
			fault.Peer = words[2]
			fault = classifyCut(fault)
		case fault.Kind == history.Delay:
			fault.Peer, fault.Detail = strings.Join(words[2:], " "), " "+words[3]
		case fault.Kind == history.Slow:
			fault.Detail = strings.Join(words[2:], " ")
		case slices.Contains(history.StoppingKinds, fault.Kind):
			endFaults(append(pauseKinds, history.Terminate)...)
		}
		i.recorder.AddFault(fault)
	}
}

// startFault records a fault that is not a command, and returns the function that ends it.
func (i *Injector) startFault(kind history.FaultKind, target string) (end func()) {
	now := i.recorder.GetTime()
	i.recorder.AddFault(history.Fault{Kind: kind, Target: target, Interval: history.Interval{Start: now, End: history.Forever}, EffectiveStart: now})
	return func() { i.endFaults(target, kind) }
}

func (i *Injector) endFaults(target string, kinds ...history.FaultKind) {
	i.recorder.EndFaults(i.recorder.GetTime(), func(fault history.Fault) bool { return fault.Target == target && slices.Contains(kinds, fault.Kind) })
}

// hasFault reports whether a fault of one of kinds is in force on a process, or on its site.
func (i *Injector) hasFault(process string, kinds ...history.FaultKind) bool {
	return slices.ContainsFunc(i.recorder.ListFaults(), func(fault history.Fault) bool {
		return fault.End == history.Forever && slices.Contains(kinds, fault.Kind) && includesTarget(fault.Target, process)
	})
}

func (i *Injector) readCluster() (*clusterfile.File, error) {
	return clusterfile.Read(filepath.Join(i.directory, clusterfile.Name))
}

func includesTarget(outer, inner string) bool {
	return outer == inner || slices.Contains(history.Sites, outer) && strings.HasPrefix(inner, outer)
}

func (i *Injector) terminateNode(name string) error {
	cluster, err := i.readCluster()
	if err != nil {
		return err
	}
	position := slices.IndexFunc(cluster.Nodes, func(node clusterfile.Node) bool { return node.Name == name })
	if position < 0 {
		return fmt.Errorf("%q is not a node of the local cluster", name)
	}
	if pid := cluster.Nodes[position].PID; pid > 0 {
		if err := syscall.Kill(pid, syscall.SIGTERM); !errors.Is(err, syscall.ESRCH) {
			return err
		}
	}
	return nil
}
