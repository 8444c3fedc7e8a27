package pacing

import (
	"sync"
	"time"
)

const (
	throttleInterval = 250 * time.Millisecond
	maxUtilization   = 0.6
	// The cost of a file rises by costIncrease in each interval above maxUtilization or with delayed live calls,
	// and otherwise falls by costDecrease.
	costIncrease, costDecrease = 1.3, 0.85
	// maxFileCostPerCore guarantees progress on a machine that is busy for other reasons: 125 files per second and core.
	maxFileCostPerCore = 8 * time.Millisecond
	minFileCost        = 10 * time.Microsecond
	// BytesPerFileCost is the number of pulled bytes that cost as much CPU time as one small file.
	BytesPerFileCost = 16 << 10
	// recordsPerFile is the number of records that cost as much CPU time as one small file.
	recordsPerFile = 8
	// maxRecordDelay keeps a reply well inside its caller's timeout.
	maxRecordDelay = 200 * time.Millisecond
	// While records arrive, a file costs yieldFactor times as much, because records come first.
	yieldFactor = 8
	// maxBytePenalty lowers the floor of pulled bytes from 2 MB/s to 256 kB/s per core.
	maxBytePenalty = 8
)

// CPUTimes holds the cumulative times of all cores, in any unit.
type CPUTimes struct{ Busy, Idle float64 }

// Throttle limits a node's rate of backlog records and files so that its machine keeps idle CPU time for live
// traffic. A Pacer cannot do that: the least delay of a round stays low until the CPU is saturated, and
// its floor in bytes is thousands of small files. It is safe for concurrent use. A nil Throttle delays nothing.
type Throttle struct {
	readTimes   func() CPUTimes
	maxFileCost time.Duration
	live        liveLatency

	mutex      sync.Mutex
	sample     CPUTimes
	sampleTime time.Time
	// fileCost is the interval between two files.
	fileCost time.Duration
	// bytePenalty multiplies the cost of pulled bytes. It rises while live calls are late, and beside live traffic it starts at maxBytePenalty.
	bytePenalty float64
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
	return t.reserveCost(now, fileCount, false)
}

// ReserveBytes is ReserveFiles for byteCount pulled bytes.
func (t *Throttle) ReserveBytes(now time.Time, byteCount int) time.Duration {
	return t.reserveCost(now, byteCount/BytesPerFileCost, true)
}

func (t *Throttle) reserveCost(now time.Time, fileCount int, hasPenalty bool) time.Duration {
	if t == nil {
		return 0
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.updateCost(now)
	if delay := t.filesEndTime.Sub(now); delay > 0 {
		return min(delay, throttleInterval)
	}
	factor := 1.0
	if now.Sub(t.recordsEndTime) < throttleInterval {
		factor = yieldFactor
	} else if hasPenalty {
		factor = t.bytePenalty
	}
	t.filesEndTime = now.Add(time.Duration(factor * float64(t.fileCost) * float64(fileCount)))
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
	hasLateCalls := t.live.hasLateCalls()
	isLiveDelayed := t.live.checkDelay(t.fileCost == t.maxFileCost)
	switch {
	case elapsed > idleTimeout && now.Sub(t.live.baselineTime) < busyBaselineAge:
		t.bytePenalty = maxBytePenalty
	case isLiveDelayed && hasLateCalls:
		t.bytePenalty = min(max(t.bytePenalty, 1)*costIncrease, maxBytePenalty)
	default:
		t.bytePenalty = max(t.bytePenalty*costDecrease, 1)
	}
	switch {
	case elapsed > idleTimeout:
		t.fileCost = t.maxFileCost / 2
	case isLiveDelayed || busy > maxUtilization*(busy+idle):
		t.fileCost = min(time.Duration(float64(t.fileCost)*costIncrease), t.maxFileCost)
	default:
		t.fileCost = max(time.Duration(float64(t.fileCost)*costDecrease), minFileCost)
	}
}
