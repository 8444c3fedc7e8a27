package history

import (
	"fmt"
	"math"
	"slices"
	"time"
)

// Forever is the End of an interval that has not ended.
const Forever = time.Duration(math.MaxInt64 / 2)

// Interval is a span of time that includes both ends.
type Interval struct{ Start, End time.Duration }

// Overlaps reports whether both intervals have an instant in common.
func (i Interval) Overlaps(other Interval) bool { return i.Start <= other.End && other.Start <= i.End }

// Contains reports whether other lies inside i.
func (i Interval) Contains(other Interval) bool { return i.Start <= other.Start && other.End <= i.End }

func (i Interval) String() string {
	if i.End >= Forever {
		return fmt.Sprintf("[%.3f, end]", i.Start.Seconds())
	}
	return fmt.Sprintf("[%.3f, %.3f]", i.Start.Seconds(), i.End.Seconds())
}

// FaultKind is the type of a fault.
type FaultKind string

// The kinds of fault.
const (
	// Kill, Pause, Wipe and Rollback act on a node, all nodes of a site, or the witness.
	Kill     FaultKind = "kill"
	Pause    FaultKind = "pause"
	Wipe     FaultKind = "wipe"
	Rollback FaultKind = "rollback"
	// Stop is a graceful shutdown that has completed. Unmount leaves an empty data directory, and Remount puts the
	// disk back. Their targets are those of Kill.
	Stop    FaultKind = "stop"
	Unmount FaultKind = "unmount"
	Remount FaultKind = "remount"
	// PowerOff is a Kill after which the processes cannot prove that their disks have their last writes, as after a reboot.
	PowerOff FaultKind = "power-off"
	// Partition is a Cut inside a site. Target is the node that loses routes, or the site if all its nodes lose all.
	Partition FaultKind = "partition"
	// Terminate is a graceful shutdown of a node. It lasts until the node is killed, if it has not exited by then.
	Terminate FaultKind = "terminate"
	// Cut stops the traffic from Target to Peer, and unless IsOneWay, that in the other direction.
	Cut FaultKind = "cut"
	// Delay adds the duration in Detail to the routes that a Cut would stop. Only a virtual cluster has it.
	// Slow limits the network, CPU or disk of Target as Detail says.
	Delay FaultKind = "delay"
	Slow  FaultKind = "slow"
	// Overload is a time in which the tenant in Detail offers more files than the link takes. It has no Target.
	Overload FaultKind = "overload"
	// Flood is a time in which the tenant in Detail repeats feed reads, lists, downloads or uploads at one node. It has no Target.
	Flood FaultKind = "flood"
	// ArchiveFailure lasts while the archive of the site in Detail is unreachable or damaged. It has no Target.
	ArchiveFailure FaultKind = "archive"
	// HoldBulk stops the transfer of files between the sites.
	HoldBulk FaultKind = "hold"
	// Damage corrupts or removes files on the disk of a node or the witness.
	Damage FaultKind = "damage"
	// Drain and Fence are modes that an operator sets on a site.
	Drain FaultKind = "drain"
	Fence FaultKind = "fence"
	// Destroy lasts from the loss of all disks of a site until the other site has given up on it.
	Destroy FaultKind = "destroy"
	// Crash lasts from an exit that no fault caused until the process has been started again.
	Crash FaultKind = "crash"
	// AddNode acts on a site, and lasts until the new node serves. Decommission lasts until its node has exited.
	AddNode      FaultKind = "add"
	Decommission FaultKind = "decommission"
	// Recover and ConfirmDisk last while `serafin site recover` and `serafin witness confirm-disk` run.
	Recover     FaultKind = "recover"
	ConfirmDisk FaultKind = "confirm-disk"
	// Stall is a time in which the recording process was not scheduled. That process also runs the
	// simulated link of a local cluster.
	Stall FaultKind = "stall"
)

// StoppingKinds holds the faults that end their target's processes, and last until those are started.
var StoppingKinds = []FaultKind{Kill, Stop, Wipe, Rollback, Unmount, Remount, PowerOff}

// Witness is the Target of a fault of the witness.
const Witness = "witness"

// Fault starts before it is injected, and ends after it has been lifted.
type Fault struct {
	Kind FaultKind
	// Target is a node, a site or Witness.
	Target   string `json:",omitzero"`
	Peer     string `json:",omitzero"`
	IsOneWay bool   `json:",omitzero"`
	// Detail of Damage is its kind, followed by the file.
	Detail string `json:",omitzero"`
	Interval
	// EffectiveStart and EffectiveEnd bound the time in which a Cut, HoldBulk, Kill, Pause or Wipe was certainly in force.
	EffectiveStart, EffectiveEnd time.Duration `json:",omitzero"`
}

func (f Fault) String() string {
	text := fmt.Sprintf("%s %s %s", f.Interval, f.Kind, f.Target)
	if suffix := f.Peer + f.Detail; suffix != "" {
		text += " " + suffix
	}
	if f.IsOneWay {
		text += " --one-way"
	}
	return text
}

// EndsProcess reports a fault whose end is a start of its target.
func (f Fault) EndsProcess() bool { return f.Kind == Crash || slices.Contains(StoppingKinds, f.Kind) }

// ChangesDisk reports a fault after which a data directory lacks something that its process wrote.
func (f Fault) ChangesDisk() bool {
	return slices.Contains([]FaultKind{Wipe, Rollback, Unmount, Remount, Damage}, f.Kind)
}

// IsSiteTarget reports whether the fault acts on a whole site.
func (f Fault) IsSiteTarget() bool { return f.Target == Sites[0] || f.Target == Sites[1] }

// IsCutBetween reports a cut between first and second, in either direction.
func (f Fault) IsCutBetween(first, second string) bool {
	return f.Kind == Cut && (f.Target == first && f.Peer == second || f.Target == second && f.Peer == first)
}

// GetPeerSite returns the name of the other site.
func GetPeerSite(site string) string {
	if site == Sites[0] {
		return Sites[1]
	}
	return Sites[0]
}
