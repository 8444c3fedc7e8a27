package pacing

import (
	"sync"
	"time"
)

const (
	throttleInterval = 250 * time.Millisecond
	maxUtilization   = 0.6
	// The cost of a file rises by costIncrease in each interval above maxUtilization, and otherwise falls by costDecrease.
	costIncrease, costDecrease = 1.3, 0.85
	// maxFileCostPerCore guarantees progress on a machine that is busy for other reasons: 125 files per second and core.
	maxFileCostPerCore = 8 * time.Millisecond
	minFileCost        = 10 * time.Microsecond
	// recordsPerFile is the number of records that cost as much CPU time as one small file.
	recordsPerFile = 8
	// maxRecordDelay keeps a reply well inside its caller's timeout.
	maxRecordDelay = 200 * time.Millisecond
	// While records arrive, a file costs yieldFactor times as much, because records come first.
	yieldFactor = 8
)

// CPUTimes holds the cumulative times of all cores, in any unit.
type CPUTimes struct{ Busy, Idle float64 }

// Throttle limits a node's rate of backlog records and files so that its machine keeps idle CPU time for live
// traffic. A Pacer cannot do that: the least delay of a round stays low until the CPU is saturated, and
// its floor in bytes is thousands of small files. It is safe for concurrent use. A nil Throttle delays nothing.
type Throttle struct {
	readTimes   func() CPUTimes
	maxFileCost time.Duration

	mutex      sync.Mutex
	sample     CPUTimes
	sampleTime time.Time
	// fileCost is the interval between two files.
	fileCost time.Duration
	// recordsEndTime and filesEndTime are when the reserved work has been paid for.
	recordsEndTime, filesEndTime time.Time
}

// NewThrottle calls readTimes at most once per throttleInterval, and only while a backlog drains.
func NewThrottle(coreCount int, readTimes func() CPUTimes) *Throttle {
	return &Throttle{readTimes: readTimes, maxFileCost: maxFileCostPerCore / time.Duration(coreCount)}
}

// ReserveRecords returns how long to delay the reply to a shipment of recordCount records. The sender's
// Pacer takes that delay for a queue.
func (t *Throttle) ReserveRecords(now time.Time, recordCount int) time.Duration {
	if t == nil {
		return 0
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.updateCost(now)
	delay := min(max(t.recordsEndTime.Sub(now), 0), maxRecordDelay)
	t.recordsEndTime = now.Add(delay + t.fileCost*time.Duration(recordCount)/recordsPerFile)
	return delay
}

// ReserveFiles reserves fileCount files and returns 0, or returns the time after which to ask again.
func (t *Throttle) ReserveFiles(now time.Time, fileCount int) time.Duration {
	if t == nil {
		return 0
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.updateCost(now)
	if delay := t.filesEndTime.Sub(now); delay > 0 {
		return min(delay, throttleInterval)
	}
	cost := t.fileCost * time.Duration(fileCount)
	if now.Sub(t.recordsEndTime) < throttleInterval {
		cost *= yieldFactor
	}
	t.filesEndTime = now.Add(cost)
	return 0
}

func (t *Throttle) updateCost(now time.Time) {
	elapsed := now.Sub(t.sampleTime)
	if elapsed < throttleInterval {
		return
	}
	sample := t.readTimes()
	busy, idle := sample.Busy-t.sample.Busy, sample.Idle-t.sample.Idle
	t.sample, t.sampleTime = sample, now
	switch {
	case elapsed > idleTimeout:
		t.fileCost = t.maxFileCost / 2
	case busy > maxUtilization*(busy+idle):
		t.fileCost = min(time.Duration(float64(t.fileCost)*costIncrease), t.maxFileCost)
	default:
		t.fileCost = max(time.Duration(float64(t.fileCost)*costDecrease), minFileCost)
	}
}
