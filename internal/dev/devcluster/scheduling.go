package devcluster

// Nodes that outnumber the CPUs evict each other's caches, and preempt the sender of each message. This file gives
// them the kernel's settings for that case. See journal/many-nodes-on-one-machine.md.

import (
	"errors"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"serafin.example/store/internal/base/ids"
)

const (
	// cpusPerBlock is the least number of CPUs on which a node may run.
	cpusPerBlock = 4
	// timerSlack lets the sleeps of the runtime's monitor thread, which last 20 µs, share wakeups.
	timerSlack = time.Millisecond
)

// selectCPUBlock returns the part of cpus on which the node with nodeIndex runs, or nil if nodeCount needs no restriction.
func selectCPUBlock(cpus []int, nodeIndex, nodeCount int) []int {
	blockCount := len(cpus) / cpusPerBlock
	if nodeCount <= len(cpus) || blockCount < 2 {
		return nil
	}
	blockIndex := nodeIndex % blockCount
	return cpus[blockIndex*len(cpus)/blockCount : (blockIndex+1)*len(cpus)/blockCount]
}

// setChildScheduling changes the calling thread, whose child processes inherit the settings.
func setChildScheduling(node ids.NodeID, nodesPerSite int) error {
	var set unix.CPUSet
	if err := unix.SchedGetaffinity(0, &set); err != nil || node == ids.Witness {
		return err
	}
	var cpus []int
	for cpu := range int(8 * unsafe.Sizeof(set)) {
		if set.IsSet(cpu) {
			cpus = append(cpus, cpu)
		}
	}
	block := selectCPUBlock(cpus, int(node.GetSite())*nodesPerSite+int(node.GetNumber()), 2*nodesPerSite)
	if block == nil {
		return nil
	}
	set.Zero()
	for _, cpu := range block {
		set.Set(cpu)
	}
	attributes, err := unix.SchedGetAttr(0, 0)
	if err != nil {
		return err
	}
	attributes.Policy = unix.SCHED_BATCH
	return errors.Join(unix.SchedSetaffinity(0, &set), unix.SchedSetAttr(0, attributes, 0), unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0, 0, 0))
}
